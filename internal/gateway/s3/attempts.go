package s3

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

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
	if refusal == nil || !invocation.IsRefusal(classifyError(refusal).Status) {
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

// runAttempt runs selected. Once it has answered a write with success or a 4xx, no earlier attempt or duplicate takes effect.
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
	if err != nil && e.needsRefusalFence(classifyError(err)) {
		bucket := e.bucket
		if classifyError(err).Status == http.StatusForbidden { // One shard suffices, although the bucket was not opened.
			bucket = cmp.Or(bucket, e.objects.Member.GetMap().GetBucket(e.bucketName))
		}
		err = cmp.Or(e.objects.RefuseAttempts(e.ctx, bucket, e.key), err)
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

// needsRefusalFence reports whether failure is a 4xx that another attempt could contradict. That includes a proxy's
// duplicate of a first attempt, which may meet another state.
func (e *exchange) needsRefusalFence(failure *auth.Error) bool {
	switch {
	case e.attempt.ID == 0, !invocation.IsRefusal(failure.Status), failure.Code == "SignatureDoesNotMatch":
		return false
	case e.attempt.IsRetry():
		return true
	default:
		// A request whose body has not arrived can propose nothing.
		return !e.attempt.IsRefusedByShard.Load() && failure.Code != "IncompleteBody" && failure.Code != "RequestTimeout"
	}
}

// keepAdmitted precedes the part of a write that takes time in proportion to its size.
func (e *exchange) keepAdmitted() {
	if e.attempt.ID != 0 && e.admissionTimer == nil {
		e.admissionTimer = e.objects.KeepAdmitted(e.ctx, e.bucket, e.key)
	}
}
