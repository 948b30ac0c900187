package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
)

var errStreamReplacesObject = errors.New("the object exists, and a pipe ends in the same way whether its producer has failed or not; " +
	"replace it with 'mobula put URL -- COMMAND', which checks the exit status, or give --overwrite")

// uploadPipe stores source, which may be the output of a failed producer, and so replaces an object only with --overwrite.
func (c *copier) uploadPipe(source io.Reader, to objectName) error {
	options := client.UploadOptions{OnProgress: c.progress.addProgress}
	if options.IfAbsent = !c.overwrite; options.IfAbsent {
		// The condition alone would refuse only after the whole upload.
		if _, err := c.client.StatRecord(c.ctx, to.bucket, to.key); err == nil {
			return errStreamReplacesObject
		} else if client.IsTransient(err) {
			return err
		}
	}
	checker, checkEnd := startTruncationCheck(c.ctx)
	defer checker.Close()
	options.BeforeCommit = checkEnd
	_, err := c.client.UploadStream(c.ctx, to.bucket, to.key, io.TeeReader(source, checker), options)
	if client.GetErrorCode(err) == "PreconditionFailed" {
		return errStreamReplacesObject
	}
	return err
}

// startTruncationCheck decodes the bytes that are written to checker. checkEnd closes it, and fails if they end inside a compressed stream.
func startTruncationCheck(ctx context.Context) (checker io.WriteCloser, checkEnd func() error) {
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		damage, err := inputcheck.Check(ctx, reader)
		if damage != nil && damage.IsTruncation {
			err = fmt.Errorf("the input %s, so its producer has failed, and nothing was stored; "+
				"to store such bytes on purpose, pipe them to 'mobula put URL -- cat'", damage)
		}
		_, _ = io.Copy(io.Discard, reader) // Check stops at other damage, and at the header of uncompressed data.
		result <- err
	}()
	return writer, func() error {
		writer.Close()
		return <-result
	}
}
