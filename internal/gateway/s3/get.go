package s3

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// download is the response to a GetObject or HeadObject. As a writer, it sends the status with
// the first byte, so that a failure to read any copy is still reported as an error status.
type download struct {
	*exchange
	version      *metadatapb.Object
	selected     byteRange
	headerSent   bool
	writtenCount int64
	// wholeMD5 is empty unless the client needs it. See findWholeMD5.
	wholeMD5 string
}

func (e *exchange) headObject() error {
	version, err := e.getRequestedVersion()
	if err != nil {
		return err
	}
	d := download{exchange: e}
	if err := d.selectRange(version); err != nil {
		return d.answerSelectionError(err)
	}
	d.sendHeader()
	return nil
}

func (e *exchange) getObject() error {
	d := &download{exchange: e}
	reader, err := d.openRange()
	if errors.Is(err, errWholeMD5Unknown) {
		if err = e.waitForWholeMD5(d.version); err == nil {
			reader, err = d.openRange()
		}
	}
	if err != nil {
		return d.answerSelectionError(err)
	}
	defer reader.Close()
	if _, err = io.Copy(d, reader); err == nil && d.writtenCount != d.selected.length {
		err = fmt.Errorf("read %d bytes of the object; expected %d", d.writtenCount, d.selected.length)
	}
	switch {
	case err == nil:
		d.sendHeader()
	case d.headerSent:
		e.monitored.Err = err
		panic(http.ErrAbortHandler) // Breaks the connection, so that the client cannot take the body as complete.
	}
	return err
}

func (d *download) openRange() (io.ReadCloser, error) {
	_, reader, err := d.objects.OpenVersion(d.ctx, d.bucket, d.key, d.query.Get("versionId"), func(version *metadatapb.Object) (int64, int64, error) {
		err := d.selectRange(version)
		if err == nil && d.mayMixVersions() {
			d.wholeMD5, err = d.findWholeMD5(version)
		}
		if err != nil {
			return 0, 0, err
		}
		return d.selected.offset, d.selected.length, d.ticket.ReserveMemory(d.ctx, admission.Downloads, min(d.selected.length, streamBufferBytes))
	})
	return reader, err
}

func (d *download) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	d.sendHeader()
	count, err := d.ticket.WriteBody(data)
	d.writtenCount += int64(count)
	return count, err
}

// selectRange evaluates the request's conditions and range against version.
func (d *download) selectRange(version *metadatapb.Object) (err error) {
	d.version = version
	if err := validateOverrides(d.query); err != nil {
		return err
	}
	if err := objectConditionHeaders.evaluateConditions(d.request.Header, version); err != nil {
		return err
	}
	rangeText := d.getHeader("Range")
	if !d.query.Has("partNumber") {
		if !matchesIfRange(d.getHeader("If-Range"), version) {
			rangeText = ""
		}
		d.selected, err = parseRange(rangeText, version.Blob.GetSize())
		return err
	}
	if rangeText != "" {
		return newBadRequest("InvalidRequest", "the request has both a Range header and a partNumber parameter")
	}
	number, err := parsePartNumber(d.query)
	if err != nil {
		return err
	}
	var exists bool
	if d.selected, exists = findPartRange(version, number); !exists {
		return auth.Errorf(http.StatusBadRequest, "InvalidPart", "partNumber is %d; the object has %d parts", number, max(version.PartCount, 1)).
			WithDetail("PartNumberRequested", number).WithDetail("ActualPartCount", max(version.PartCount, 1))
	}
	return nil
}

func matchesIfRange(validator string, version *metadatapb.Object) bool {
	if second, isDate := parseHTTPSecond(validator); isDate {
		return second == version.ModifiedUnixMs/1000
	}
	return validator == "" || unquoteETag(validator) == version.FormatETag()
}

func (d *download) answerSelectionError(err error) error {
	switch {
	case errors.Is(err, errNotModified):
		d.setValidators()
		d.response.WriteHeader(http.StatusNotModified)
		return nil
	case errors.Is(err, errUnsatisfiableRange):
		size := d.version.Blob.GetSize()
		d.setHeader("Content-Range", "bytes */"+strconv.FormatInt(size, 10))
		return auth.Errorf(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "Range is %q; the object has %d bytes", d.getHeader("Range"), size).
			WithDetail("RangeRequested", d.getHeader("Range")).WithDetail("ActualObjectSize", size)
	default:
		return err
	}
}

func (d *download) setValidators() {
	d.setETag(d.version.Md5, d.version.PartCount)
	d.setLastModified(d.version)
	d.setVersionHeader(versionIDHeader, d.bucket, d.version)
}

func (e *exchange) setLastModified(version *metadatapb.Object) {
	e.setHeader("Last-Modified", time.UnixMilli(version.ModifiedUnixMs).UTC().Format(http.TimeFormat))
}

// sendHeader sends the status and the headers, once.
func (d *download) sendHeader() {
	if d.headerSent {
		return
	}
	d.headerSent = true
	version, selected := d.version, d.selected
	d.setValidators()
	d.setHeader("Accept-Ranges", "bytes")
	d.setHeader("Content-Length", strconv.FormatInt(selected.length, 10))
	d.setStoredHeaders(version.Attributes)
	d.setLockHeaders(version.Lock)
	d.setExpirationHeader(version)
	if d.wholeMD5 != "" {
		d.setHeader(wholeMD5Header, d.wholeMD5)
	}
	if tagCount := len(version.Attributes.GetTags()); tagCount > 0 {
		d.setHeader("x-amz-tagging-count", strconv.Itoa(tagCount))
	}
	withChecksum := strings.EqualFold(d.getHeader("X-Amz-Checksum-Mode"), "ENABLED")
	isPart := version.PartCount > 0 && d.query.Has("partNumber")
	if isPart {
		d.setHeader("x-amz-mp-parts-count", strconv.Itoa(int(version.PartCount)))
		number, _ := parsePartNumber(d.query) // selectRange has validated it.
		if value := getCompletedPartChecksum(version, int(number)); value != nil && withChecksum {
			d.setChecksumHeader(value, 0)
			d.setHeader("x-amz-checksum-type", getChecksumType(getObjectChecksum(version)))
		}
	}
	if selected.partial {
		d.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, version.Blob.GetSize()))
		d.response.WriteHeader(http.StatusPartialContent)
		return
	}
	// Clients compare a checksum with the body that they receive, so only a whole object carries the object's.
	if !isPart && withChecksum {
		value := getObjectChecksum(version)
		d.setChecksumHeader(value, version.PartCount)
		d.setHeader("x-amz-checksum-type", getChecksumType(value))
	}
	d.response.WriteHeader(http.StatusOK)
}

func (e *exchange) getObjectAttributes() error {
	requested := map[string]bool{}
	for name := range strings.SplitSeq(strings.Join(e.request.Header["X-Amz-Object-Attributes"], ","), ",") {
		switch name = strings.TrimSpace(name); name {
		case "ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize":
			requested[name] = true
		default:
			return newBadRequest("InvalidArgument", "x-amz-object-attributes contains %q; expected ETag, Checksum, ObjectParts, StorageClass or ObjectSize", name)
		}
	}
	page, err := parsePartPage(e.getHeader("X-Amz-Part-Number-Marker"), e.getHeader("X-Amz-Max-Parts"))
	if err != nil {
		return err
	}
	version, err := e.getRequestedVersion()
	if err != nil {
		return err
	}
	if err := objectConditionHeaders.evaluateConditions(e.request.Header, version); err != nil {
		return (&download{exchange: e, version: version}).answerSelectionError(err)
	}
	result := newDocument("GetObjectAttributesResponse")
	if requested["ETag"] {
		result.addText("ETag", version.FormatETag())
	}
	if requested["Checksum"] {
		result.openElement("Checksum")
		value := getObjectChecksum(version)
		result.addChecksum(value, 0) // Only here does S3 omit the part count.
		result.addText("ChecksumType", getChecksumType(value))
		result.closeElement("Checksum")
	}
	if requested["ObjectParts"] && version.PartCount > 0 {
		result.addObjectParts(version, page)
	}
	if requested["StorageClass"] {
		result.addText("StorageClass", storageClass)
	}
	if requested["ObjectSize"] {
		result.addInteger("ObjectSize", version.Blob.GetSize())
	}
	e.setLastModified(version)
	e.setVersionHeader(versionIDHeader, e.bucket, version)
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (d *document) addObjectParts(version *metadatapb.Object, page partPage) {
	partCount := int(version.PartCount)
	last := min(page.marker+page.limit, partCount)
	d.openElement("ObjectParts")
	d.addInteger("PartsCount", int64(partCount))
	d.addPartPage(page, last, last < partCount)
	for number := page.marker + 1; number <= last; number++ {
		part, _ := findPartRange(version, uint32(number))
		d.openElement("Part")
		d.addInteger("PartNumber", int64(number))
		d.addInteger("Size", part.length)
		d.addChecksum(getCompletedPartChecksum(version, number), 0)
		d.closeElement("Part")
	}
	d.closeElement("ObjectParts")
}
