package s3

import (
	"errors"
	"net/http"

	"github.com/mobula-store/mobula/internal/metadata"
)

// authorizationCodes are the refusals that fence nothing, because the caller may not write.
var authorizationCodes = map[string]bool{"AccessDenied": true, "SignatureDoesNotMatch": true}

// runAttempt runs selected. Once it has answered a retry of a write with success or a 4xx, no earlier attempt takes effect.
func (e *exchange) runAttempt(selected *operation) error {
	if selected.method == http.MethodGet || selected.method == http.MethodHead {
		return e.runOnCurrentBucket(selected)
	}
	signer := &e.body.payload.Signer
	e.ctx = e.attempt.Begin(e.request, signer.SignedAt,
		signer.AccessKeyID, e.bucketName, selected.name, e.query.Get("uploadId"), e.query.Get("partNumber"))
	if e.key == "" && selected.subresource != "delete" {
		// The operation changes the cluster map.
		if err := e.objects.FenceControlAttempts(e.ctx); err != nil {
			return err
		}
		return e.runOnCurrentBucket(selected)
	}
	err := e.runOnCurrentBucket(selected)
	if e.admissionTimer != nil {
		e.admissionTimer.Stop()
	}
	if err != nil && e.attempt.IsRetry() {
		if failure := classifyError(err); failure.Status/100 == 4 && !authorizationCodes[failure.Code] {
			if fenceErr := e.objects.RefuseAttempts(e.ctx, e.bucket, e.key); fenceErr != nil {
				err = fenceErr
			}
		}
	}
	if applied, isApplied := errors.AsType[*metadata.AlreadyAppliedError](err); isApplied {
		if selected.copies {
			e.answerCopy(applied.Version)
		} else {
			e.answerPut(applied.Version)
		}
		return nil
	}
	return err
}

// keepAdmitted precedes the part of a write that takes time in proportion to its size.
func (e *exchange) keepAdmitted() {
	if e.attempt.ID != 0 && e.admissionTimer == nil {
		e.admissionTimer = e.objects.KeepAdmitted(e.ctx, e.bucket, e.key)
	}
}
