package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/auth"
)

// operation is one row of the routing table.
type operation struct {
	name   string
	method string
	// subresource is the query parameter that selects this row. Rows without one come last.
	subresource string
	// parameters lists the other query parameters that the operation understands.
	parameters []string
	// copies means that the row requires x-amz-copy-source; all other rows reject it.
	copies bool
	// conditions lists the If-* headers that the operation evaluates.
	conditions []string
	// headers lists the x-amz-* headers that only some operations evaluate.
	headers []string
	access  access
	run     func(*exchange) error
}

var (
	readConditions  = []string{"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since"}
	writeConditions = []string{"If-Match", "If-None-Match"}

	versionParameters = []string{"versionId"}
	partParameters    = []string{"partNumber"}
	readParameters    = []string{"partNumber", "versionId", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires"}
)

var listBucketsOperation = operation{name: "ListBuckets", method: http.MethodGet, run: (*exchange).listBuckets,
	parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}}

var serviceOperations = []operation{listBucketsOperation}

var bucketOperations = []operation{
	{name: "ListObjectsV2", method: http.MethodGet, subresource: "list-type", access: accessRead, run: (*exchange).listObjectsV2,
		parameters: []string{"prefix", "delimiter", "max-keys", "encoding-type", "continuation-token", "start-after", "fetch-owner"}},
	{name: "ListMultipartUploads", method: http.MethodGet, subresource: "uploads", access: accessRead, run: (*exchange).listMultipartUploads,
		parameters: []string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}},
	{name: "ListObjectVersions", method: http.MethodGet, subresource: "versions", access: accessRead, run: (*exchange).listObjectVersions,
		parameters: []string{"prefix", "delimiter", "max-keys", "encoding-type", "key-marker", "version-id-marker"}},
	{name: "GetBucketLocation", method: http.MethodGet, subresource: "location", run: (*exchange).getBucketLocation},
	{name: "GetBucketVersioning", method: http.MethodGet, subresource: "versioning", run: (*exchange).getBucketVersioning},
	{name: "PutBucketVersioning", method: http.MethodPut, subresource: "versioning", access: accessOwner, run: (*exchange).putBucketVersioning},
	{name: "GetBucketLifecycleConfiguration", method: http.MethodGet, subresource: "lifecycle", access: accessOwner, run: (*exchange).getBucketLifecycle},
	{name: "PutBucketLifecycleConfiguration", method: http.MethodPut, subresource: "lifecycle", access: accessOwner, run: (*exchange).putBucketLifecycle},
	{name: "DeleteBucketLifecycle", method: http.MethodDelete, subresource: "lifecycle", access: accessOwner, run: (*exchange).deleteBucketLifecycle},
	{name: "GetObjectLockConfiguration", method: http.MethodGet, subresource: "object-lock",
		run: (*exchange).getObjectLockConfiguration},
	{name: "PutObjectLockConfiguration", method: http.MethodPut, subresource: "object-lock", access: accessOwner,
		run: (*exchange).putObjectLockConfiguration},
	{name: "DeleteObjects", method: http.MethodPost, subresource: "delete", access: accessAnyGrant, run: (*exchange).deleteObjects},
	{name: "ListObjects", method: http.MethodGet, access: accessRead, run: (*exchange).listObjectsV1,
		parameters: []string{"prefix", "delimiter", "max-keys", "encoding-type", "marker"}},
	{name: "HeadBucket", method: http.MethodHead, run: (*exchange).headBucket},
	{name: "CreateBucket", method: http.MethodPut, run: (*exchange).createBucket},
	{name: "DeleteBucket", method: http.MethodDelete, access: accessOwner, run: (*exchange).deleteBucket},
}

var objectOperations = []operation{
	{name: "UploadPart", method: http.MethodPut, subresource: "uploadId", parameters: partParameters, access: accessWrite, run: (*exchange).uploadPart},
	{name: "UploadPartCopy", method: http.MethodPut, subresource: "uploadId", parameters: partParameters, copies: true, access: accessWrite, run: (*exchange).uploadPartCopy},
	{name: "CreateMultipartUpload", method: http.MethodPost, subresource: "uploads", headers: lockHeaders,
		access: accessWrite, run: (*exchange).createMultipartUpload},
	{name: "CompleteMultipartUpload", method: http.MethodPost, subresource: "uploadId", conditions: writeConditions, access: accessWrite, run: (*exchange).completeMultipartUpload},
	{name: "AbortMultipartUpload", method: http.MethodDelete, subresource: "uploadId", access: accessWrite, run: (*exchange).abortMultipartUpload},
	{name: "ListParts", method: http.MethodGet, subresource: "uploadId", parameters: []string{"max-parts", "part-number-marker"}, access: accessWrite, run: (*exchange).listParts},
	{name: "GetObjectTagging", method: http.MethodGet, subresource: "tagging", parameters: versionParameters, access: accessRead, run: (*exchange).getObjectTagging},
	{name: "PutObjectTagging", method: http.MethodPut, subresource: "tagging", parameters: versionParameters, access: accessWrite, run: (*exchange).putObjectTagging},
	{name: "DeleteObjectTagging", method: http.MethodDelete, subresource: "tagging", parameters: versionParameters, access: accessWrite, run: (*exchange).deleteObjectTagging},
	{name: "GetObjectRetention", method: http.MethodGet, subresource: "retention", parameters: versionParameters,
		access: accessRead, run: (*exchange).getObjectRetention},
	{name: "PutObjectRetention", method: http.MethodPut, subresource: "retention", parameters: versionParameters,
		access: accessOwner, run: (*exchange).putObjectRetention},
	{name: "GetObjectLegalHold", method: http.MethodGet, subresource: "legal-hold", parameters: versionParameters,
		access: accessRead, run: (*exchange).getObjectLegalHold},
	{name: "PutObjectLegalHold", method: http.MethodPut, subresource: "legal-hold", parameters: versionParameters,
		access: accessOwner, run: (*exchange).putObjectLegalHold},
	{name: "GetObjectAttributes", method: http.MethodGet, subresource: "attributes", parameters: versionParameters, access: accessRead, run: (*exchange).getObjectAttributes},
	{name: "PutObject", method: http.MethodPut, headers: lockHeaders, conditions: writeConditions,
		access: accessWrite, run: (*exchange).putObject},
	{name: "CopyObject", method: http.MethodPut, copies: true, headers: lockHeaders, conditions: writeConditions,
		access: accessWrite, run: (*exchange).copyObject},
	{name: "GetObject", method: http.MethodGet, parameters: readParameters, conditions: readConditions, access: accessRead, run: (*exchange).getObject},
	{name: "HeadObject", method: http.MethodHead, parameters: readParameters, conditions: readConditions, access: accessRead, run: (*exchange).headObject},
	{name: "DeleteObject", method: http.MethodDelete, parameters: versionParameters, conditions: []string{"If-Match", api.IfVersionHeader}, access: accessWrite, run: (*exchange).deleteObject},
}

// selectOperation returns the row that matches the request and understands all of its parameters and headers.
func (e *exchange) selectOperation() (*operation, error) {
	table, resource := objectOperations, "an object"
	if e.bucketName == "" {
		table, resource = serviceOperations, "the service"
	} else if e.key == "" {
		table, resource = bucketOperations, "a bucket"
	}
	_, copies := e.request.Header["X-Amz-Copy-Source"]
	for index := range table {
		row := &table[index]
		if row.method != e.request.Method || row.copies != copies || (row.subresource != "" && !e.query.Has(row.subresource)) {
			continue
		}
		if name := row.findUnknownParameter(e.query); name != "" {
			return nil, newNotImplemented("%s on %s with the query parameter %q", row.method, resource, name)
		}
		if version, present := e.query.Lookup("versionId"); present {
			if err := checkVersionID(version); err != nil {
				return nil, err
			}
		}
		return row, row.checkHeaders(e.request.Header)
	}
	if copies {
		resource += " with x-amz-copy-source"
	}
	return nil, newNotImplemented("%s on %s with these query parameters", e.request.Method, resource)
}

// findUnknownParameter returns the name of a query parameter that the operation would ignore, or "".
func (o *operation) findUnknownParameter(query auth.Query) string {
	for _, parameter := range query {
		name := parameter.Name
		if name == "" {
			return "="
		}
		// SDKs add x-id. The x-amz-* parameters are the signature, or are checked as headers.
		if name != o.subresource && name != "x-id" && !hasAmzPrefix(name) && !slices.Contains(o.parameters, name) && !query.IsVersion2Parameter(name) {
			return name
		}
	}
	return ""
}

func hasAmzPrefix(name string) bool {
	const prefix = "x-amz-"
	return len(name) > len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
}
