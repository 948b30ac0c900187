package s3

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

var errNotModified = errors.New("object is not modified")

// conditionError names the header whose condition was false.
type conditionError struct {
	header string
	cause  error
}

func (e conditionError) Error() string { return e.header + ": " + e.cause.Error() }

func (e conditionError) Unwrap() error { return e.cause }

// findFailedCondition returns the Condition element of a 412, from which s3fs recognizes a failed exclusive create.
func findFailedCondition(err error, header http.Header) string {
	if failed, ok := errors.AsType[conditionError](err); ok {
		return strings.Replace(failed.header, "X-Amz-Copy-Source", "x-amz-copy-source", 1)
	}
	// A write has only one condition.
	if header["If-None-Match"] != nil {
		return "If-None-Match"
	}
	return "If-Match"
}

// conditionHeaders names the four headers of a conditional read.
type conditionHeaders struct{ match, noneMatch, modifiedSince, unmodifiedSince string }

var (
	objectConditionHeaders = conditionHeaders{"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since"}
	sourceConditionHeaders = conditionHeaders{"X-Amz-Copy-Source-If-Match", "X-Amz-Copy-Source-If-None-Match",
		"X-Amz-Copy-Source-If-Modified-Since", "X-Amz-Copy-Source-If-Unmodified-Since"}
)

// evaluateConditions follows RFC 9110, section 13.2.2: an ETag condition overrides the corresponding
// date condition, and an invalid date is ignored.
func (names *conditionHeaders) evaluateConditions(header http.Header, version *metadatapb.Object) error {
	modifiedSecond := version.ModifiedUnixMs / 1000
	if lists := header[names.match]; lists != nil {
		if !containsETag(lists, version.FormatETag(), unquoteETag) {
			return conditionError{names.match, metadata.ErrPreconditionFailed}
		}
	} else if second, valid := parseHTTPSecond(auth.GetHeader(header, names.unmodifiedSince)); valid && modifiedSecond > second {
		return conditionError{names.unmodifiedSince, metadata.ErrPreconditionFailed}
	}
	if lists := header[names.noneMatch]; lists != nil {
		if containsETag(lists, version.FormatETag(), unquoteWeakETag) {
			return conditionError{names.noneMatch, errNotModified}
		}
	} else if second, valid := parseHTTPSecond(auth.GetHeader(header, names.modifiedSince)); valid && modifiedSecond <= second {
		return conditionError{names.modifiedSince, errNotModified}
	}
	return nil
}

func parseHTTPSecond(text string) (unixSecond int64, valid bool) {
	if text == "" {
		return 0, false
	}
	moment, err := http.ParseTime(text)
	return moment.Unix(), err == nil
}

func containsETag(lists []string, etag string, unquote func(string) string) bool {
	for candidate := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		if candidate = unquote(candidate); candidate == "*" || candidate == etag {
			return true
		}
	}
	return false
}

// unquoteETag serves the strong comparison of RFC 9110, section 8.8.3.2: a weak ETag keeps its prefix, and so equals no other.
func unquoteETag(etag string) string { return strings.Trim(strings.TrimSpace(etag), `"`) }

// unquoteWeakETag serves the weak comparison, which only If-None-Match uses.
func unquoteWeakETag(etag string) string {
	return unquoteETag(strings.TrimPrefix(strings.TrimSpace(etag), "W/"))
}

// parseWriteCondition returns nil for an unconditional write.
func parseWriteCondition(header http.Header) (*metadatapb.Condition, error) {
	match, noneMatch := header["If-Match"], header["If-None-Match"]
	switch {
	case match == nil && noneMatch == nil:
		return nil, nil
	case match != nil && noneMatch != nil:
		return nil, newNotImplemented("a write with both If-Match and If-None-Match")
	case match != nil:
		return parseETagCondition(strings.Join(match, ","))
	case len(noneMatch) == 1 && unquoteWeakETag(noneMatch[0]) == "*":
		return &metadatapb.Condition{MustNotExist: true}, nil
	}
	condition, err := parseETagCondition(unquoteWeakETag(strings.Join(noneMatch, ",")))
	return &metadatapb.Condition{ExcludedEtag: condition.GetEtag()}, err
}

func parseETagCondition(text string) (*metadatapb.Condition, error) {
	const maxETagBytes = 128
	etag := unquoteETag(text)
	if strings.Contains(etag, ",") {
		return nil, newNotImplemented("a write with more than one ETag in a condition")
	}
	// An empty ETag would make the write unconditional.
	if etag == "" || len(etag) > maxETagBytes {
		return nil, newBadRequest("InvalidArgument", "the ETag condition is %.140q; expected * or an ETag", text)
	}
	return &metadatapb.Condition{Etag: etag}, nil
}

// byteRange is the part of an object that a response carries.
type byteRange struct {
	offset, length int64
	// partial makes the response a 206, even if the range covers the whole object.
	partial bool
}

var errUnsatisfiableRange = errors.New("range is not satisfiable")

// parseRange evaluates a Range header. As S3 does, it ignores an invalid header and one with several ranges.
func parseRange(text string, size int64) (byteRange, error) {
	whole := byteRange{length: size}
	specification, isBytes := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(specification), "-")
	if !isBytes || !hasDash {
		return whole, nil
	}
	first, firstValid := parseOffset(firstText)
	last, lastValid := parseOffset(lastText)
	switch {
	case firstText == "" && lastValid:
		first, last = max(size-last, 0), size-1
	case firstValid && lastText == "":
		last = size - 1
	case !firstValid || !lastValid || last < first:
		return whole, nil
	}
	if first >= size {
		return byteRange{}, errUnsatisfiableRange
	}
	return byteRange{offset: first, length: min(last, size-1) - first + 1, partial: true}, nil
}

// parseOffset parses decimal digits, and saturates at the largest int64.
func parseOffset(text string) (int64, bool) {
	value, err := strconv.ParseUint(text, 10, 63)
	return int64(value), err == nil || strings.Trim(text, "0123456789") == "" && text != ""
}

// findPartRange returns the bytes of a part. An object that was not uploaded in parts has one.
func findPartRange(version *metadatapb.Object, number uint32) (byteRange, bool) {
	if version.PartCount == 0 {
		return byteRange{length: version.Blob.GetSize(), partial: version.Blob.GetSize() > 0}, number == 1
	}
	var offset int64
	for _, run := range version.PartRuns {
		if number <= run.Count {
			return byteRange{offset: offset + int64(number-1)*run.Size, length: run.Size, partial: run.Size > 0}, true
		}
		number -= run.Count
		offset += int64(run.Count) * run.Size
	}
	return byteRange{}, false
}
