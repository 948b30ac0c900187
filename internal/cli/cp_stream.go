package cli

import (
	"errors"
	"io"
	"sync"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/job/split"
)

// uploadStream stores source. A pipe ends in the same way whether its producer has failed or not,
// so a stream whose bytes show a failure does not replace an object.
func (c *copier) uploadStream(source io.Reader, to objectName) error {
	options := client.UploadOptions{OnProgress: c.progress.addProgress}
	if existing, err := c.client.StatRecord(c.ctx, to.bucket, to.key); err == nil && existing.Size > 0 {
		reader, writer := io.Pipe()
		defer writer.Close()
		isTruncated := make(chan bool, 1)
		go func() {
			isTruncated <- split.IsTruncatedGzip(reader)
			_, _ = io.Copy(io.Discard, reader)
		}()
		source = io.TeeReader(source, writer)
		options.BeforeCommit = sync.OnceValue(func() error {
			if writer.Close(); <-isTruncated {
				return errors.New("the object was not replaced, because stdin is truncated gzip or BGZF; to store these bytes, copy them from a file")
			}
			return nil
		})
	} else if client.IsTransient(err) {
		return err
	}
	_, err := c.client.UploadStream(c.ctx, to.bucket, to.key, source, options)
	return err
}
