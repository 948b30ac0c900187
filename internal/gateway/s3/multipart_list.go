package s3

import (
	"net/http"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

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
	if err := e.ticket.ReserveMemory(e.ctx, admission.Documents, maxPageEntries*listEntryBytes); err != nil {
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
