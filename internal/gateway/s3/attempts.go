package s3

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// authorizationCodes are the refusals that fence nothing, because the caller may not write.
var authorizationCodes = map[string]bool{"AccessDenied": true, "SignatureDoesNotMatch": true}

// changesMap reports whether selected, a write, is a command of the control group.
func (e *exchange) changesMap(selected *operation) bool {
	return e.key == "" && selected.subresource != "delete"
}

// runMapChange answers with success if the cause of a refusal may be the change of another attempt.
func (e *exchange) runMapChange(selected *operation) error {
	if err := e.objects.FenceControlAttempts(e.ctx); err != nil {
		return err
	}
	refusal := e.runOnCurrentBucket(selected)
	if refusal == nil || !invocation.MayDependOnState(classifyError(refusal).Status) {
		return refusal
	}
	if isApplied, err := e.objects.ConfirmEarlierChange(e.ctx); !isApplied || err != nil {
		return cmp.Or(err, refusal)
	}
	if selected.method == http.MethodDelete {
		return e.answerNoContent(nil)
	}
	return nil
}

// runAttempt runs selected. Once it has answered a retry of a write with success or a 4xx, no earlier attempt takes effect.
func (e *exchange) runAttempt(selected *operation) error {
	if selected.method == http.MethodGet || selected.method == http.MethodHead {
		return e.runOnCurrentBucket(selected)
	}
	signer := &e.body.payload.Signer
	scope := []string{signer.AccessKeyID, e.bucketName, selected.name, e.query.Get("uploadId"), e.query.Get("partNumber")}
	e.ctx = e.attempt.Begin(e.request, signer.SignedAt, scope...)
	if e.attempt.IsPresigned = e.query.Get("X-Amz-Signature") != "" || e.query.IsVersion2(); !e.attempt.IsPresigned {
		e.attempt.IdentifyByHeaders(e.request, scope...)
	}
	if e.changesMap(selected) {
		return e.runMapChange(selected)
	}
	err := e.runOnCurrentBucket(selected)
	if e.admissionTimer != nil {
		e.admissionTimer.Stop()
	}
	if err != nil && (e.attempt.IsRetry() || e.attempt.ID != 0 && mayRefuseFromState(selected, err)) {
		if failure := classifyError(err); failure.Status/100 == 4 && !authorizationCodes[failure.Code] {
			if fenceErr := e.objects.RefuseAttempts(e.ctx, e.bucket, e.key); fenceErr != nil {
				err = fenceErr
			}
		}
	}
	if applied, isApplied := errors.AsType[*metadata.AlreadyAppliedError](err); isApplied {
		if versionID := applied.Version.GetCopySourceVersionId(); versionID != "" {
			e.setHeader(sourceVersionIDHeader, versionID)
		}
		switch version := applied.Version; {
		case !selected.copies:
			e.answerPut(version)
		case e.query.Get("uploadId") == "":
			return e.answerCopy(version)
		default:
			e.answerPartCopy(&metadatapb.Part{Md5: version.Md5, ModifiedUnixMs: version.ModifiedUnixMs, Checksum: version.Attributes.GetChecksum()})
		}
		return nil
	}
	return err
}

// mayRefuseFromState reports whether err may be the gateway's own refusal, for a cause that can differ for a proxy's duplicate of the
// request, which has the same number. The refusals of a shard have their fences, and the others follow from the request alone.
func mayRefuseFromState(selected *operation, err error) bool {
	return selected.copies || selected.name == "CompleteMultipartUpload" || errors.Is(err, object.ErrQuotaExceeded) || errors.Is(err, object.ErrNoSuchBucket)
}

// keepAdmitted precedes the part of a write that takes time in proportion to its size.
func (e *exchange) keepAdmitted() {
	if e.attempt.ID != 0 && e.admissionTimer == nil {
		e.admissionTimer = e.objects.KeepAdmitted(e.ctx, e.bucket, e.key)
	}
}
