package s3_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// newHostRequest returns a request for host. It is signed with credentials, unless they are empty.
func (f *fixture) newHostRequest(credentials aws.Credentials, method, host, path string, header http.Header) *http.Request {
	request, err := http.NewRequest(method, "http://"+host+path, nil)
	require.NoError(f.t, err)
	if header != nil {
		request.Header = header.Clone()
	}
	if credentials.HasKeys() {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		require.NoError(f.t, signer.SignHTTP(f.ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", "lab-1", time.Now()))
	}
	return request
}

func (f *fixture) newHostClient(credentials aws.Credentials, host string, pathStyle bool) *awss3.Client {
	return f.newClient(f.EastURL, func(options *awss3.Options) {
		options.BaseEndpoint, options.UsePathStyle = aws.String("http://"+host), pathStyle
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil })
	})
}

func testReservedKeys(t *testing.T, f *fixture) {
	for _, domain := range []string{"localhost", "s3.localhost"} {
		virtual := f.newHostClient(f.credentials, domain, false)
		for _, key := range []string{"_mobula/v1/grants", "_mobula/v1/a/../jobs", "_mobula/health", "_mobula/ready", "_mobula/console/", "_mobula"} {
			signed, err := awss3.NewPresignClient(virtual).PresignPutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: &key})
			require.NoError(t, err)
			request, err := http.NewRequest(signed.Method, signed.URL, strings.NewReader(domain))
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, f.sendRequest(request).status, key)
			f.requireObject(key, []byte(domain))
			require.Equal(t, domain, f.sendRequest(f.newHostRequest(f.credentials, "GET", *f.bucket+"."+domain, "/"+key, nil)).body, key)
			_, err = virtual.DeleteObject(f.ctx, &awss3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
			require.NoError(t, err)
			f.requireAbsent(key)
		}
	}
	for host, expected := range map[string]int{"127.0.0.1": 200, "gateway.example.test": 200, *f.bucket + ".localhost": 403} {
		for _, path := range []string{"/_mobula/health", "/_mobula/console/?source=mail"} {
			require.Equal(t, expected, f.sendRequest(f.newHostRequest(aws.Credentials{}, "GET", host, path, nil)).status, host+path)
		}
	}
}

func testS3RequestsNeverCallTheAPI(t *testing.T, f *fixture) {
	administrator := aws.Credentials{AccessKeyID: f.AccessKey, SecretAccessKey: f.SecretKey}
	victim := *f.bucket + "-victim"
	f.CreateUser(victim)
	path := api.PathPrefix + "admin/users/" + victim
	for _, host := range []string{*f.bucket + ".localhost", *f.bucket + ".gateway.example.test", "absent.gateway.example.test", "absent.localhost"} {
		f.sendRequest(f.newHostRequest(administrator, "DELETE", host, path, nil))
	}
	pathStyle := f.newHostClient(administrator, "127.0.0.1", true)
	input := &awss3.DeleteObjectInput{Bucket: aws.String("_mobula"), Key: aws.String("v1/admin/users/" + victim)}
	_, err := pathStyle.DeleteObject(f.ctx, input)
	requireCode(t, "InvalidBucketName", err)
	signed, err := awss3.NewPresignClient(pathStyle).PresignDeleteObject(f.ctx, input)
	require.NoError(t, err)
	request, err := http.NewRequest(signed.Method, signed.URL, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, f.sendRequest(request).status)

	for _, method := range []string{"GET", "DELETE", "PUT", "POST"} {
		request = f.newHostRequest(administrator, method, "127.0.0.1", path, http.Header{"Content-Type": {"application/json"}})
		require.Contains(t, f.sendRequest(request).body, "InvalidBucketName", method)
	}

	// Whoever holds a signed S3 request cannot add the declaration.
	request = f.newHostRequest(administrator, "DELETE", "absent.localhost", path, nil)
	request.Header.Set(api.AddressingHeader, api.PathStyle)
	require.Equal(t, http.StatusForbidden, f.sendRequest(request).status)
	for _, alias := range []string{"jobs/../admin/users/", "admin//users/", "admin%2Fusers/"} {
		require.Equal(t, http.StatusNotFound, f.sendRequest(f.newHostRequest(administrator, "DELETE", "127.0.0.1", api.PathPrefix+alias+victim, http.Header{api.AddressingHeader: {api.PathStyle}})).status, alias)
	}

	declaration := http.Header{api.AddressingHeader: {api.PathStyle}}
	require.Contains(t, f.sendRequest(f.newHostRequest(administrator, "GET", "127.0.0.1", api.PathPrefix+"admin/users", declaration)).body, victim)
	require.Equal(t, http.StatusNoContent, f.sendRequest(f.newHostRequest(administrator, "DELETE", *f.bucket+".example.test", path, declaration)).status)
}

func testNamesStayOnePathSegment(t *testing.T, f *fixture) {
	administrator, err := client.New(client.Config{Endpoints: []string{f.EastURL}, AccessKey: f.AccessKey, SecretKey: f.SecretKey})
	require.NoError(t, err)
	defer administrator.Close()
	name := *f.bucket
	require.NoError(t, administrator.CreateGroup(f.ctx, name))
	require.Error(t, administrator.CreateGroup(f.ctx, name+"/members/"+name))
	groups, err := administrator.ListGroups(f.ctx)
	require.NoError(t, err)
	for _, group := range groups {
		require.NotContains(t, group.Members, name)
	}
}

// The key of a virtual-hosted request for another user's bucket, or for a mistyped one, must not select a bucket.
func testSharedBucketInUnknownDomain(t *testing.T, f *fixture) {
	administrator := aws.Credentials{AccessKeyID: f.AccessKey, SecretAccessKey: f.SecretKey}
	other, host := newFixture(t, f.Cluster), *f.bucket+".example.test"
	other.putObject("key", []byte("kept"))
	for _, host := range []string{host, "mistyped.example.test"} {
		for _, method := range []string{"DELETE", "PUT", "GET"} {
			require.Contains(t, f.sendRequest(f.newHostRequest(administrator, method, host, "/"+*other.bucket+"/key", nil)).body, "--http-domain", method+" "+host)
		}
	}
	reply := f.sendRequest(f.newHostRequest(administrator, "GET", host, "/"+*other.bucket+"/key", http.Header{api.AddressingHeader: {api.PathStyle}}))
	require.Equal(t, "kept", reply.body)
}

func testCopySourceEncoding(_ *testing.T, f *fixture) {
	f.putObject("sample 1", []byte("space"))
	f.putObject("sample+1", []byte("plus"))
	for source, expected := range map[string]string{"sample+1": "space", "sample%201": "space", "sample%2B1": "plus"} {
		f.requireStatus(http.StatusOK, "PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/"+source)
		f.requireObject("copy", []byte(expected))
	}
}

// The bucket "NAME.old" does not exist, and its host starts with the caller's bucket NAME.
func testDottedBucketInUnknownDomain(t *testing.T, f *fixture) {
	f.putObject("key", []byte("kept"))
	for _, request := range [][2]string{{"DELETE", "/key"}, {"PUT", "/key"}, {"GET", "/key"}, {"GET", "/"}} {
		reply := f.sendRequest(f.newHostRequest(f.credentials, request[0], *f.bucket+".old.example.test", request[1], nil))
		require.Contains(t, reply.body, "--http-domain", request)
	}
	f.requireObject("key", []byte("kept"))
}
