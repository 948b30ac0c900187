package s3

import (
	"net/http"
	"strings"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	maxPartNumber    = 10000
	maxUploadIDBytes = 128
)

func parsePartNumber(query auth.Query) (uint32, error) {
	text := query.Get("partNumber")
	number, valid := parseOffset(text)
	if !valid || number < 1 || number > maxPartNumber {
		return 0, newBadRequest("InvalidArgument", "partNumber is %q; expected 1 to %d", text, maxPartNumber)
	}
	return uint32(number), nil
}

func (e *exchange) getUploadID() (string, error) {
	id := e.query.Get("uploadId")
	if id == "" || len(id) > maxUploadIDBytes {
		return "", metadata.ErrNoSuchUpload
	}
	return id, nil
}

// getOpenUpload returns the upload that the request names, unless it has been completed or aborted.
func (e *exchange) getOpenUpload(withParts bool) (*metadata.UploadState, error) {
	id, err := e.getUploadID()
	if err != nil {
		return nil, err
	}
	state, err := e.objects.GetUpload(e.ctx, e.bucket, e.key, id, withParts)
	if err == nil && state.Upload == nil {
		return nil, metadata.ErrNoSuchUpload
	}
	return state, err
}

// parseChecksumType returns the checksum, without a digest, that a multipart object is to have.
func parseChecksumType(chosen *algorithm, typeName string) (*metadatapb.ClientChecksum, error) {
	if chosen == nil {
		if typeName != "" {
			return nil, newBadRequest("InvalidRequest", "x-amz-checksum-type requires x-amz-checksum-algorithm")
		}
		return nil, nil
	}
	result := &metadatapb.ClientChecksum{Algorithm: chosen.name}
	switch typeName = strings.ToUpper(typeName); {
	case typeName == "":
		result.Composite = chosen != algorithmCRC64NVME
	case typeName == checksumTypeComposite && chosen != algorithmCRC64NVME:
		result.Composite = true
	case typeName != checksumTypeFullObject || chosen.polynomial == nil:
		return nil, newBadRequest("InvalidRequest", "checksum type %q cannot be used with algorithm %s", typeName, chosen.name)
	}
	return result, nil
}

func (e *exchange) createMultipartUpload() error {
	attributes, err := e.parseAttributes()
	if err != nil {
		return err
	}
	chosen, err := parseAlgorithm(e.getHeader("X-Amz-Checksum-Algorithm"))
	if err != nil {
		return err
	}
	if attributes.Checksum, err = parseChecksumType(chosen, e.getHeader("X-Amz-Checksum-Type")); err != nil {
		return err
	}
	upload, err := e.objects.CreateUpload(e.ctx, e.bucket, e.key, attributes)
	if err != nil {
		return err
	}
	if chosen != nil {
		e.setHeader("x-amz-checksum-algorithm", chosen.name)
		e.setHeader("x-amz-checksum-type", getChecksumType(attributes.Checksum))
	}
	result := e.newUploadDocument("InitiateMultipartUploadResult")
	result.addText("UploadId", upload.Id)
	e.writeDocument(http.StatusOK, result)
	return nil
}

// newUploadDocument echoes the bucket and the key. These replies have no encoding-type, and must parse for every key.
func (e *exchange) newUploadDocument(root string) *document {
	result := newDocument(root)
	result.addText("Bucket", e.bucketName)
	result.addText("Key", replaceInvalidXML(e.key))
	return result
}

func getUploadAlgorithm(upload *metadatapb.Upload) *algorithm {
	return algorithmsByName[upload.Attributes.GetChecksum().GetAlgorithm()]
}

func (e *exchange) uploadPart() error {
	number, err := parsePartNumber(e.query)
	if err != nil {
		return err
	}
	check, err := e.admitUpload()
	if err != nil {
		return err
	}
	state, err := e.getOpenUpload(false)
	if err != nil {
		return err
	}
	if required := getUploadAlgorithm(state.Upload); check.algorithm == nil {
		check.algorithm = required
	} else if required != nil && required != check.algorithm && required != algorithmCRC64NVME {
		return newBadRequest("InvalidRequest", "the part has a %s checksum, but the upload was created with %s", check.algorithm.name, required.name)
	}
	if err := e.reserveUpload(); err != nil {
		return err
	}
	writer := e.objects.NewPartWriter(e.ctx, e.bucket, state.Upload, number, e.body.payload.Size)
	defer writer.Close()
	partChecksum, err := e.receiveUpload(writer, check)
	if err != nil {
		return err
	}
	part, err := writer.CommitPart(partChecksum)
	if err != nil {
		return err
	}
	e.setETag(part.Md5, 0)
	e.setChecksumHeader(partChecksum, 0)
	return nil
}

func (e *exchange) abortMultipartUpload() error {
	id, err := e.getUploadID()
	if err != nil {
		return err
	}
	return e.answerNoContent(e.objects.AbortUpload(e.ctx, e.bucket, e.key, id))
}
