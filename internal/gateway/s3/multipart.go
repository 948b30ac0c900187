package s3

import (
	"net/http"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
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
	attributes, err := parseAttributes(e.request.Header)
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
	writer := e.objects.NewPartWriter(e.ctx, e.bucket, state.Upload, e.body.payload.Size)
	defer writer.Close()
	partChecksum, err := e.receiveUpload(writer, check)
	if err != nil {
		return err
	}
	part, err := writer.CommitPart(number, partChecksum)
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

// partPage selects at most limit parts with numbers above marker.
type partPage struct{ marker, limit int }

func parsePartPage(markerText, limitText string) (page partPage, err error) {
	if markerText != "" {
		if page.marker, err = parseLimit("part-number-marker", markerText, maxPartNumber); err != nil {
			return page, err
		}
	}
	page.limit, err = parseLimit("max-parts", limitText, maxPageEntries)
	return page, err
}

func (d *document) addPartPage(page partPage, nextMarker int, truncated bool) {
	d.addInteger("PartNumberMarker", int64(page.marker))
	d.addInteger("NextPartNumberMarker", int64(nextMarker))
	d.addInteger("MaxParts", int64(page.limit))
	d.addBoolean("IsTruncated", truncated && page.limit > 0)
}

func (e *exchange) listParts() error {
	page, err := parsePartPage(e.query.Get("part-number-marker"), e.query.Get("max-parts"))
	if err != nil {
		return err
	}
	if err := e.reserveMemory(maxPageEntries * listEntryBytes); err != nil {
		return err
	}
	state, err := e.getOpenUpload(true)
	if err != nil {
		return err
	}
	parts := state.Parts
	for len(parts) > 0 && int(parts[0].Number) <= page.marker {
		parts = parts[1:]
	}
	result := e.newUploadDocument("ListPartsResult")
	result.addUpload(state.Upload, e.getBucketOwner())
	nextMarker := page.marker
	for _, part := range parts[:min(len(parts), page.limit)] {
		nextMarker = int(part.Number)
		result.openElement("Part")
		result.addInteger("PartNumber", int64(part.Number))
		result.addTime("LastModified", part.ModifiedUnixMs)
		result.addETag(part.Md5, 0)
		result.addInteger("Size", part.Blob.GetSize())
		result.addChecksum(part.Checksum, 0)
		result.closeElement("Part")
	}
	result.addPartPage(page, nextMarker, len(parts) > page.limit)
	e.writeDocument(http.StatusOK, result)
	return nil
}

// addUpload adds the elements that ListParts and ListMultipartUploads share.
func (d *document) addUpload(upload *metadatapb.Upload, owner *clusterpb.User) {
	d.addText("UploadId", upload.Id)
	d.addUser("Initiator", owner)
	d.addUser("Owner", owner)
	d.addText("StorageClass", storageClass)
	if declared := upload.Attributes.GetChecksum(); declared != nil {
		d.addText("ChecksumAlgorithm", declared.Algorithm)
		d.addText("ChecksumType", getChecksumType(declared))
	}
}

// uploadPage is one page of ListMultipartUploads.
type uploadPage struct {
	uploads         []*metadatapb.Upload
	commonPrefixes  []string
	truncated       bool
	nextKey, nextID string
}

// collectUploads groups the open uploads by the delimiter, which the shards do not do for uploads.
func (e *exchange) collectUploads(request listRequest, afterID string) (*uploadPage, error) {
	page := &uploadPage{nextKey: request.StartAfter, nextID: afterID}
	afterKey := request.StartAfter
	for {
		batch, more, err := e.objects.ListUploads(e.ctx, e.bucket, request.Prefix, afterKey, afterID, request.Limit+1)
		if err != nil {
			return nil, err
		}
		for _, upload := range batch {
			afterKey, afterID = upload.Key, upload.Id
			commonPrefix := ""
			if index := strings.Index(upload.Key[len(request.Prefix):], request.Delimiter); index >= 0 && request.Delimiter != "" {
				commonPrefix = upload.Key[:len(request.Prefix)+index+len(request.Delimiter)]
				// No UTF-8 key contains 0xff, so the next batch starts after the whole group.
				afterKey, afterID = commonPrefix+"\xff", ""
				if commonPrefix <= page.nextKey {
					continue
				}
			}
			switch {
			case len(page.uploads)+len(page.commonPrefixes) == request.Limit:
				page.truncated = request.Limit > 0
				return page, nil
			case commonPrefix != "":
				page.commonPrefixes = append(page.commonPrefixes, commonPrefix)
				page.nextKey, page.nextID = commonPrefix, ""
			default:
				page.uploads = append(page.uploads, upload)
				page.nextKey, page.nextID = upload.Key, upload.Id
			}
		}
		if !more {
			return page, nil
		}
	}
}

func (e *exchange) listMultipartUploads() error {
	request, err := e.parseListRequest("max-uploads", e.query.Get("key-marker"))
	if err != nil {
		return err
	}
	afterID := e.query.Get("upload-id-marker")
	if request.StartAfter == "" {
		afterID = ""
	}
	page, err := e.collectUploads(request, afterID)
	if err != nil {
		return err
	}
	result := newListDocument("ListMultipartUploadsResult", request)
	result.addText("Bucket", e.bucketName)
	result.addKey("KeyMarker", request.StartAfter)
	result.addText("UploadIdMarker", replaceInvalidXML(afterID))
	if page.truncated {
		result.addKey("NextKeyMarker", page.nextKey)
		result.addText("NextUploadIdMarker", page.nextID)
	}
	result.addInteger("MaxUploads", int64(request.Limit))
	result.addBoolean("IsTruncated", page.truncated)
	for _, upload := range page.uploads {
		result.openElement("Upload")
		result.addKey("Key", upload.Key)
		result.addUpload(upload, e.getBucketOwner())
		result.addTime("Initiated", upload.CreatedUnixMs)
		result.closeElement("Upload")
	}
	result.addCommonPrefixes(page.commonPrefixes)
	e.writeDocument(http.StatusOK, result)
	return nil
}
