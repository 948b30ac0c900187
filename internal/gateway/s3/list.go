package s3

import (
	"context"
	"encoding/base64"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	maxPageEntries = 1000
	// listEntryBytes estimates the memory of one listed entry, as records from all shards and as XML.
	listEntryBytes = 1 << 10
	// maxMarkerBytes leaves room for clients that append a high code point to a key to skip past it.
	maxMarkerBytes = 2 * metadata.MaxKeyBytes
	// continuationTokenPrefix versions the token, and keeps arbitrary text from passing as one and skipping keys.
	continuationTokenPrefix = "v1:"
)

// parseLimit parses a count, and caps it at maximum, which is also the default.
func parseLimit(name, text string, maximum int) (int, error) {
	if text == "" {
		return maximum, nil
	}
	value, valid := parseOffset(text)
	if !valid {
		return 0, newBadRequest("InvalidArgument", "%s is %q; expected a non-negative integer", name, text)
	}
	return int(min(value, int64(maximum))), nil
}

// listRequest holds the parameters that all listings of a bucket share.
type listRequest struct {
	metadata.ListOptions
	encodeKeys bool
	// keepsPrefix exempts the echoed prefix from encodeKeys.
	keepsPrefix bool
}

func (e *exchange) parseListRequest(limitName, startAfter string) (request listRequest, err error) {
	request.Prefix, request.Delimiter, request.StartAfter = e.query.Get("prefix"), e.query.Get("delimiter"), startAfter
	if max(len(request.Prefix), len(request.Delimiter), len(startAfter)) > maxMarkerBytes {
		return request, newBadRequest("InvalidArgument", "the prefix, delimiter or marker exceeds %d bytes", maxMarkerBytes)
	}
	if !utf8.ValidString(request.Prefix) || !utf8.ValidString(request.Delimiter) || !utf8.ValidString(startAfter) {
		return request, newBadRequest("InvalidArgument", "prefix %q, delimiter %q or marker %q is not valid UTF-8", request.Prefix, request.Delimiter, startAfter)
	}
	encoding := e.query.Get("encoding-type")
	if request.encodeKeys = encoding == "url"; !request.encodeKeys && encoding != "" {
		return request, newBadRequest("InvalidArgument", "encoding-type is %q; expected url", encoding)
	}
	if request.Limit, err = parseLimit(limitName, e.query.Get(limitName), maxPageEntries); err != nil {
		return request, err
	}
	return request, e.ticket.ReserveMemory(e.ctx, admission.Documents, int64(request.Limit)*listEntryBytes)
}

// newListDocument starts a listing with the parameters that it echoes.
func newListDocument(root string, request listRequest) *document {
	result := newDocument(root)
	result.encodeKeys = request.encodeKeys && !request.keepsPrefix
	result.addKey("Prefix", request.Prefix)
	result.encodeKeys = request.encodeKeys
	result.addOptionalKey("Delimiter", request.Delimiter)
	if request.encodeKeys {
		result.addText("EncodingType", "url")
	}
	return result
}

// listPage fetches one page, and starts its document with the elements that all object listings have.
func (e *exchange) listPage(root, startAfter string, list func(context.Context, *clusterpb.Bucket, metadata.ListOptions) (*metadata.Listing, error)) (*metadata.Listing, *document, error) {
	request, err := e.parseListRequest("max-keys", startAfter)
	if err != nil {
		return nil, nil, err
	}
	// An empty page still asks the shards, which confirm that the bucket exists.
	options := request.ListOptions
	options.Limit = max(options.Limit, 1)
	listing, err := list(e.ctx, e.bucket, options)
	if err != nil {
		return nil, nil, err
	}
	if request.Limit == 0 {
		listing = new(metadata.Listing)
	}
	// Some clients decode the prefix of ListObjects and boto3 does not, so it stays as it is unless decoding would change it.
	isVersion1 := !e.query.Has("list-type") && !e.query.Has("versions")
	request.keepsPrefix = isVersion1 && !strings.ContainsAny(request.Prefix, "%+") && replaceInvalidXML(request.Prefix) == request.Prefix
	result := newListDocument(root, request)
	result.addText("Name", e.bucketName)
	result.addInteger("MaxKeys", int64(request.Limit))
	result.addBoolean("IsTruncated", listing.Truncated)
	return listing, result, nil
}

func (e *exchange) listObjectsV1() error {
	marker := e.query.Get("marker")
	listing, result, err := e.listPage("ListBucketResult", marker, e.objects.ListObjects)
	if err != nil {
		return err
	}
	result.addKey("Marker", marker)
	if listing.Truncated {
		result.addKey("NextMarker", listing.NextStartAfter)
	}
	result.addListing(listing, e.getBucketOwner())
	e.writeDocument(http.StatusOK, result)
	return nil
}

// listObjectsV2 uses the last entry of a page, in base64, as its continuation token, so any gateway can continue.
func (e *exchange) listObjectsV2() error {
	if listType := e.query.Get("list-type"); listType != "2" {
		return newBadRequest("InvalidArgument", "list-type is %q; expected 2", listType)
	}
	startAfter := e.query.Get("start-after")
	token, hasToken := e.query.Lookup("continuation-token")
	if token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		var valid bool
		if startAfter, valid = strings.CutPrefix(string(decoded), continuationTokenPrefix); err != nil || !valid {
			return newBadRequest("InvalidArgument", "continuation-token %.80q did not come from a listing", token)
		}
	}
	listing, result, err := e.listPage("ListBucketResult", startAfter, e.objects.ListObjects)
	if err != nil {
		return err
	}
	result.addInteger("KeyCount", int64(len(listing.Objects)+len(listing.CommonPrefixes)))
	result.addOptionalKey("StartAfter", e.query.Get("start-after"))
	if hasToken {
		result.addText("ContinuationToken", token)
	}
	if listing.Truncated {
		result.addText("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(continuationTokenPrefix+listing.NextStartAfter)))
	}
	var owner *clusterpb.User
	if strings.EqualFold(e.query.Get("fetch-owner"), "true") {
		owner = e.getBucketOwner()
	}
	result.addListing(listing, owner)
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (d *document) addListing(listing *metadata.Listing, owner *clusterpb.User) {
	for _, version := range listing.Objects {
		d.openElement("Contents")
		d.addListedObject(version, owner, truncateToSecond(version.ModifiedUnixMs))
		d.closeElement("Contents")
	}
	d.addCommonPrefixes(listing.CommonPrefixes)
}

func (d *document) addListedObject(version *metadatapb.Object, owner *clusterpb.User, modifiedUnixMs int64) {
	d.addKey("Key", version.Key)
	d.addTime("LastModified", modifiedUnixMs)
	d.addETag(version.Md5, version.PartCount)
	d.addInteger("Size", version.Blob.GetSize())
	d.addUser("Owner", owner)
	d.addText("StorageClass", storageClass)
}

func (d *document) addCommonPrefixes(prefixes []string) {
	for _, prefix := range prefixes {
		d.openElement("CommonPrefixes")
		d.addKey("Prefix", prefix)
		d.closeElement("CommonPrefixes")
	}
}

// truncateToSecond gives a time the precision of the Last-Modified header, with which clients compare it.
func truncateToSecond(unixMilliseconds int64) int64 { return unixMilliseconds / 1000 * 1000 }
