package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func testBuckets(t *testing.T, f *fixture) {
	_, err := f.west.HeadBucket(f.ctx, &awss3.HeadBucketInput{Bucket: f.bucket})
	require.NoError(t, err)
	_, err = f.west.GetBucketLocation(f.ctx, &awss3.GetBucketLocationInput{Bucket: f.bucket})
	require.NoError(t, err)
	_, err = f.west.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: f.bucket})
	requireCode(t, "BucketAlreadyOwnedByYou", err)
	_, err = f.west.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: f.bucket}, func(options *awss3.Options) { options.Region = "us-east-1" })
	require.NoError(t, err)
	for _, name := range []string{"ab", "Upper", "a..b", "-ab", "_mobula", "192.168.0.1", strings.Repeat("a", 64)} {
		_, err = f.west.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: &name})
		requireCode(t, "InvalidBucketName", err)
	}
	second := *f.bucket + ".second"
	_, err = f.west.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: &second, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "lab-1"}})
	require.NoError(t, err)
	var names []string
	for pages := awss3.NewListBucketsPaginator(f.east, &awss3.ListBucketsInput{MaxBuckets: aws.Int32(1)}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.ctx)
		require.NoError(t, err)
		require.Len(t, page.Buckets, 1)
		names = append(names, *page.Buckets[0].Name)
	}
	require.Equal(t, []string{*f.bucket, second}, names)

	f.putObject("key", []byte("data"))
	_, err = f.west.DeleteBucket(f.ctx, &awss3.DeleteBucketInput{Bucket: f.bucket})
	requireCode(t, "BucketNotEmpty", err)
	f.requireStatus(204, "DELETE", "/key", "")
	_, err = f.west.DeleteBucket(f.ctx, &awss3.DeleteBucketInput{Bucket: f.bucket})
	require.NoError(t, err)
	f.requireStatus(404, "HEAD", "", "")
	require.Contains(t, f.requireStatus(404, "PUT", "/key", "data").body, "NoSuchBucket")

	// The name passes to another user, and its previous owner keeps no access.
	_, err = newFixture(t, f.Cluster).east.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: f.bucket})
	require.NoError(t, err)
	_, err = f.west.ListObjectsV2(f.ctx, &awss3.ListObjectsV2Input{Bucket: f.bucket})
	requireCode(t, "AccessDenied", err)
}

func testUserIsolation(t *testing.T, owner *fixture) {
	owner.putObject("key", []byte("private"))
	upload := "/key?uploadId=" + *owner.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key")}, []byte("part")).UploadId

	other := newFixture(t, owner.Cluster)
	source := *owner.bucket + "/key"
	other.requireStatus(403, "PUT", "/copy", "", "X-Amz-Copy-Source", source)
	other.requireStatus(403, "PUT", "/copy", "", "X-Amz-Copy-Source", source+"-absent")
	other.requireStatus(404, "PUT", "/copy", "", "X-Amz-Copy-Source", *other.bucket+"/../"+source)
	ownUpload := other.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("copy")})
	other.requireStatus(403, "PUT", "/copy?partNumber=1&uploadId="+*ownUpload.UploadId, "", "X-Amz-Copy-Source", source)
	other.requireStatus(404, "GET", upload, "")
	other.requireAbsent("copy")

	other.putObject("own", []byte("other"))
	ownSource := *other.bucket + "/own"
	other.bucket = owner.bucket
	other.requireStatus(403, "PUT", "/key", "", "X-Amz-Copy-Source", ownSource)
	for method, paths := range map[string][]string{
		"GET":    {"", "?list-type=2", "?uploads", "?versions", "?location", "?versioning", "/key", "/absent", "/key?tagging", "/key?attributes", upload},
		"HEAD":   {"", "/key"},
		"PUT":    {"/key", "/key?tagging", upload + "&partNumber=1"},
		"POST":   {"?delete", "/key?uploads", upload},
		"DELETE": {"", "/key", "/key?tagging", upload},
	} {
		for _, path := range paths {
			other.requireStatus(403, method, path, "")
		}
	}
	require.Contains(t, other.requireStatus(409, "PUT", "", "").body, "BucketAlreadyExists")
	other.credentials.AccessKeyID = "UNKNOWN"
	require.Contains(t, other.requireStatus(403, "GET", "/key", "").body, "InvalidAccessKeyId")
	owner.requireObject("key", []byte("private"))
}

func testVirtualHosts(t *testing.T, f *fixture) {
	newClient := func(endpoint, domain string, pathStyle bool) *awss3.Client {
		scheme, _, _ := strings.Cut(endpoint, "://")
		return f.newClient(endpoint, func(options *awss3.Options) {
			options.BaseEndpoint, options.UsePathStyle = aws.String(scheme+"://"+domain+":9000"), pathStyle
		})
	}
	putObject := func(client *awss3.Client, bucket *string, key string) error {
		_, err := client.PutObject(f.ctx, &awss3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(key)})
		return err
	}
	// Another user's bucket with the endpoint's first label must not capture path-style requests.
	_, err := newFixture(t, f.Cluster).east.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: aws.String("store")})
	require.NoError(t, err)
	for index, domain := range []string{"localhost", "store.example.test"} {
		endpoint := f.startTLSGateway(domain)
		virtual, pathStyle := newClient(endpoint, domain, false), newClient(endpoint, domain, true)
		for key, client := range map[string]*awss3.Client{"virtual/" + domain: virtual, "path/" + domain: pathStyle} {
			require.NoError(t, putObject(client, f.bucket, key))
			f.requireObject(key, []byte(key))
		}
		created := aws.String(*f.bucket + []string{"-a", "-b"}[index])
		_, err = virtual.ListObjectsV2(f.ctx, &awss3.ListObjectsV2Input{Bucket: created})
		requireCode(t, "NoSuchBucket", err)
		_, err = virtual.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: created})
		require.NoError(t, err)
		require.NoError(t, putObject(virtual, created, "key"))
		require.NoError(t, putObject(newClient(f.WestURL, "localhost", false), created, "key"))
		buckets, err := virtual.ListBuckets(f.ctx, &awss3.ListBucketsInput{})
		require.NoError(t, err)
		require.Len(t, buckets.Buckets, index+2)
	}

	ambiguousKey := *f.bucket + "-a/key"
	requireCode(t, "InvalidRequest", putObject(newClient(f.EastURL, "store.example.test", false), f.bucket, ambiguousKey))
	require.NoError(t, putObject(newClient(f.startTLSGateway("store.example.test"), "store.example.test", false), f.bucket, ambiguousKey))
	f.requireObject(ambiguousKey, []byte(ambiguousKey))
	_, err = newClient(f.EastURL, "gateway.example.test", true).CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: aws.String("gateway")})
	requireCode(t, "InvalidRequest", err)
}

func testUnimplementedFeatures(_ *testing.T, f *fixture) {
	f.putObject("key", []byte("original"))
	for _, method := range []string{"GET", "PUT", "POST", "DELETE"} {
		for _, path := range []string{"/key?acl", "/key?torrent", "/key?unknown", "/key?=x", "/key?tagging&acl",
			"?acl", "?policy", "?cors", "?tagging", "?unknown"} {
			f.requireStatus(501, method, path, "<Document/>")
		}
	}
	f.requireStatus(501, "PUT", "/key?partNumber=1", "part")
	f.requireStatus(501, "PUT", "/key?uploads", "part")
	f.requireStatus(501, "PUT", "?website", "<WebsiteConfiguration/>")
	f.requireStatus(501, "PATCH", "/key", "patch")
	f.requireStatus(501, "DELETE", "/key", "", "X-Amz-If-Match-Size", "1")
	f.requireStatus(501, "DELETE", "/key", "", "If-None-Match", "*")
	f.requireStatus(501, "PUT", "/key?x-amz-acl=public-read", "replacement")
	for name, value := range map[string]string{
		"X-Amz-Server-Side-Encryption": "AES256", "X-Amz-Server-Side-Encryption-Customer-Key": "a2V5", "X-Amz-Acl": "public-read",
		"X-Amz-Grant-Read": "id=7", "X-Amz-Storage-Class": "GLACIER", "X-Amz-Write-Offset-Bytes": "8",
		"X-Amz-Future-Feature": "on", "Content-Range": "bytes 0-10/20", "If-Unmodified-Since": "Fri, 08 Jan 1999 09:00:00 GMT",
	} {
		f.requireStatus(501, "PUT", "/key", "replacement", name, value)
	}
	f.requireStatus(400, "PUT", "/key?tagging", "replacement")
	f.requireStatus(200, "PUT", "/key?tagging", "<Tagging><TagSet/></Tagging>")
	f.requireStatus(204, "DELETE", "/key?tagging", "")
	f.requireObject("key", []byte("original"))
	f.requireStatus(200, "PUT", "/key", "replacement", "X-Amz-Acl", "private", "X-Amz-Storage-Class", "STANDARD")
}

func testPresignedURLs(t *testing.T, f *fixture) {
	presigner, key := awss3.NewPresignClient(f.east, awss3.WithPresignExpires(time.Hour)), aws.String("sample 1+2.bam")
	newRequest := func(method, url, body string) *http.Request {
		request, err := http.NewRequest(method, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Origin", "https://igv.example.test")
		return request
	}
	upload, err := presigner.PresignPutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: key})
	require.NoError(t, err)
	require.Equal(t, 200, f.sendRequest(newRequest("PUT", upload.URL, "0123456789")).status)
	download, err := presigner.PresignGetObject(f.ctx, &awss3.GetObjectInput{Bucket: f.bucket, Key: key, ResponseContentDisposition: aws.String(`attachment; filename="a.bam"`)})
	require.NoError(t, err)

	request := newRequest("OPTIONS", download.URL, "")
	request.Header.Set("Access-Control-Request-Method", "GET")
	request.Header.Set("Access-Control-Request-Headers", "range")
	preflight := f.sendRequest(request)
	require.Equal(t, 200, preflight.status)
	require.Equal(t, "range", preflight.header.Get("Access-Control-Allow-Headers"))

	request = newRequest("GET", download.URL, "")
	request.Header.Set("Range", "bytes=4-7")
	partial := f.sendRequest(request)
	require.Equal(t, []any{206, "4567", "bytes 4-7/10"}, []any{partial.status, partial.body, partial.header.Get("Content-Range")})
	require.Equal(t, "*", partial.header.Get("Access-Control-Allow-Origin"))
	require.Contains(t, partial.header.Get("Access-Control-Expose-Headers"), "Content-Range")
	require.Equal(t, `attachment; filename="a.bam"`, partial.header.Get("Content-Disposition"))

	denied := f.sendRequest(newRequest("DELETE", download.URL, ""))
	require.Equal(t, []any{403, "*"}, []any{denied.status, denied.header.Get("Access-Control-Allow-Origin")})
}
