package s3

import (
	"net/http"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

func (e *exchange) putObject() error {
	attributes, err := e.parseAttributes()
	if err != nil {
		return err
	}
	condition, err := parseWriteCondition(e.request.Header)
	if err != nil {
		return err
	}
	check, err := e.admitUpload()
	if err != nil {
		return err
	}
	if err := e.reserveUpload(); err != nil {
		return err
	}
	writer := e.objects.NewWriter(e.ctx, e.bucket, e.key, object.WriteOptions{SizeHint: e.body.payload.Size})
	defer writer.Close()
	if attributes.Checksum, err = e.receiveUpload(writer, check); err != nil {
		return err
	}
	version, err := writer.CommitObject(attributes, condition)
	if err != nil {
		return err
	}
	e.answerPut(version)
	return nil
}

func (e *exchange) answerPut(version *metadatapb.Object) {
	e.setETag(version.Md5, 0)
	e.setNewVersionHeader(version)
	e.setExpirationHeader(version)
	if checksum := version.Attributes.GetChecksum(); checksum != nil {
		e.setChecksumHeader(checksum, 0)
		e.setHeader("x-amz-checksum-type", checksumTypeFullObject)
	}
}

// admitUpload makes the checks that need no byte of the body, so that a client that waits for 100 Continue sends none.
func (e *exchange) admitUpload() (integrityCheck, error) {
	// net/http takes such a request as empty, which would replace the object with zero bytes.
	if e.request.ContentLength == 0 && e.request.ProtoMajor == 1 && e.request.Header["Content-Length"] == nil {
		return integrityCheck{}, auth.Errorf(http.StatusLengthRequired, "MissingContentLength", "the request has neither Content-Length nor Transfer-Encoding")
	}
	if err := e.body.setLimit(maxObjectBytes); err != nil {
		return integrityCheck{}, err
	}
	check, err := parseIntegrityCheck(e.request.Header)
	if err != nil {
		return check, err
	}
	return check, e.reserveQuota(e.body.payload.Size)
}

// receiveUpload copies the body to writer and verifies it. It returns the checksum to store, if any.
func (e *exchange) receiveUpload(writer *object.Writer, check integrityCheck) (*metadatapb.ClientChecksum, error) {
	check.attach(&e.body)
	if _, err := writer.ReadFrom(&e.body); err != nil {
		return nil, err
	}
	if e.body.payload.Size < 0 {
		if err := e.reserveQuota(writer.Finish().Size); err != nil {
			return nil, err
		}
	}
	return check.verify(&e.body, writer.Finish())
}
