package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"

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
	// A final newline may be the last byte of a compressed stream, or follow a whole one. A decoder cannot go back, so each case has its own.
	wholeChecker, checkWhole := startDamageCheck(c.ctx)
	defer wholeChecker.Close()
	trimmedChecker, checkTrimmed := startDamageCheck(c.ctx)
	defer trimmedChecker.Close()
	trimmer := &newlineTrimmer{writer: trimmedChecker}
	checker := io.MultiWriter(wholeChecker, trimmer)
	options.BeforeCommit = func() error {
		if !trimmer.hasData && inputcheck.HasCompressedSuffix(to.key) {
			return newFailedProducerError("is empty, which no " + path.Ext(to.key) + " file is")
		}
		damage, err := checkWhole()
		trimmedDamage, trimmedErr := checkTrimmed()
		// In place of a stream's missing bytes, the newline may look like corruption.
		if damage != nil && !damage.IsTruncation {
			damage, trimmedDamage = trimmedDamage, damage
		}
		if damage != nil && damage.IsTruncation && trimmedDamage != nil {
			return newFailedProducerError(damage.String())
		}
		return cmp.Or(err, trimmedErr)
	}
	_, err := c.client.UploadStream(c.ctx, to.bucket, to.key, io.TeeReader(source, checker), options)
	if client.GetErrorCode(err) == "PreconditionFailed" {
		return errStreamReplacesObject
	}
	return err
}

func newFailedProducerError(symptom string) error {
	return fmt.Errorf("the input %s, so its producer has failed, and nothing was stored; "+
		"to store such bytes on purpose, pipe them to 'mobula put URL -- cat'", symptom)
}

// startDamageCheck decodes the bytes that are written to checker. checkEnd closes it, and returns the result of inputcheck.Check.
func startDamageCheck(ctx context.Context) (checker io.WriteCloser, checkEnd func() (*inputcheck.Damage, error)) {
	reader, writer := io.Pipe()
	var damage *inputcheck.Damage
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		damage, err = inputcheck.Check(ctx, reader)
		_, _ = io.Copy(io.Discard, reader) // Check stops at other damage, and at the header of uncompressed data.
	}()
	return writer, func() (*inputcheck.Damage, error) {
		writer.Close()
		<-done
		return damage, err
	}
}

// newlineTrimmer passes on all bytes but one final newline.
type newlineTrimmer struct {
	writer                     io.Writer
	hasData, hasPendingNewline bool
}

func (t *newlineTrimmer) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	t.hasData = true
	var pendingErr error
	if t.hasPendingNewline {
		_, pendingErr = io.WriteString(t.writer, "\n")
	}
	var content []byte
	content, t.hasPendingNewline = bytes.CutSuffix(data, []byte("\n"))
	_, err := t.writer.Write(content)
	return len(data), cmp.Or(pendingErr, err)
}
