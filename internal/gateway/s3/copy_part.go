package s3

import (
	"net/http"
	"strings"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// parseCopyRange is stricter than parseRange: both offsets are required, and must lie within the source.
func parseCopyRange(text string, size int64) (byteRange, error) {
	if text == "" {
		return byteRange{length: size}, nil
	}
	specification, isBytes := strings.CutPrefix(text, "bytes=")
	firstText, lastText, _ := strings.Cut(specification, "-")
	first, firstValid := parseOffset(firstText)
	last, lastValid := parseOffset(lastText)
	if !isBytes || !firstValid || !lastValid || last < first {
		return byteRange{}, newBadRequest("InvalidArgument", "x-amz-copy-source-range is %q; expected bytes=FIRST-LAST", text)
	}
	if last >= size {
		return byteRange{}, newBadRequest("InvalidRange", "x-amz-copy-source-range is %q; the source has %d bytes", text, size)
	}
	return byteRange{offset: first, length: last - first + 1}, nil
}

func (e *exchange) uploadPartCopy() error {
	number, err := parsePartNumber(e.query)
	if err != nil {
		return err
	}
	source, err := e.authorizeCopySource()
	if err != nil {
		return err
	}
	state, err := e.getOpenUpload(false)
	if err != nil {
		return err
	}
	var part *metadatapb.Part
	err = e.runWithKeepAlive(false, func() error {
		_, reader, length, err := e.openCopySource(source, e.getHeader("X-Amz-Copy-Source-Range"))
		if err != nil {
			return err
		}
		defer reader.Close()
		if err := e.reserveQuota(length); err != nil {
			return err
		}
		writer := e.objects.NewPartWriter(e.ctx, e.bucket, state.Upload, number, length)
		defer writer.Close()
		writer.CopySourceVersionID = object.FormatReportedVersionID(source.bucket, source.version)
		partChecksum, err := transferBytes(writer, reader, length, getUploadAlgorithm(state.Upload))
		if err != nil {
			return err
		}
		part, err = writer.CommitPart(partChecksum)
		return err
	})
	if err != nil {
		return source.convertError(err)
	}
	e.setVersionHeader(sourceVersionIDHeader, source.bucket, source.version)
	e.answerPartCopy(part)
	return nil
}

func (e *exchange) answerPartCopy(part *metadatapb.Part) {
	result := newDocument("CopyPartResult")
	result.addTime("LastModified", part.ModifiedUnixMs)
	result.addETag(part.Md5, 0)
	result.addChecksum(part.Checksum, 0)
	e.writeDocument(http.StatusOK, result)
}
