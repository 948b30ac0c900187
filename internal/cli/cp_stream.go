package cli

import (
	"errors"
	"io"

	"github.com/mobula-store/mobula/client"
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
	_, err := c.client.UploadStream(c.ctx, to.bucket, to.key, source, options)
	if client.GetErrorCode(err) == "PreconditionFailed" {
		return errStreamReplacesObject
	}
	return err
}
