package auth

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const testRegion = "lab-west-7"

var (
	testCredentials = aws.Credentials{AccessKeyID: "TESTACCESSKEY", SecretAccessKey: "test/secret+key"}
	testTime        = time.Date(2027, 1, 8, 23, 58, 0, 0, time.UTC)
	testSigner      = v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
)

func newTestAuthenticator(clockOffset time.Duration) *Authenticator {
	user := &clusterpb.User{Id: 7, Name: "ada"}
	return &Authenticator{
		getTime: func() time.Time { return testTime.Add(clockOffset) },
		findAccount: func(_ context.Context, accessKeyID string) (*clusterpb.User, string, error) {
			if accessKeyID != testCredentials.AccessKeyID {
				return nil, "", nil
			}
			return user, testCredentials.SecretAccessKey, nil
		},
	}
}

func hashPayload(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func newRequest(target string, body []byte) *http.Request {
	request := httptest.NewRequest(http.MethodPut, "http://gateway.test:9000"+target, bytes.NewReader(body))
	request.RequestURI = ""
	return request
}

func signRequest(t require.TestingT, request *http.Request, payloadHash string) *http.Request {
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	require.NoError(t, testSigner.SignHTTP(context.Background(), testCredentials, request, payloadHash, "s3", testRegion, testTime))
	return request
}

func presignRequest(t require.TestingT, target string) *http.Request {
	signed, _, err := testSigner.PresignHTTP(context.Background(), testCredentials, newRequest(target, nil), unsignedPayload, "s3", testRegion, testTime)
	require.NoError(t, err)
	return httptest.NewRequest(http.MethodPut, signed, nil)
}

// readVerifiedBody authenticates request and reads its body.
func readVerifiedBody(authenticator *Authenticator, request *http.Request) ([]byte, error) {
	if _, err := authenticator.Authenticate(request); err != nil {
		return nil, err
	}
	return io.ReadAll(request.Body)
}

func requireRejection(t require.TestingT, err error, status int, code string) {
	var rejection *Error
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, code, rejection.Code, rejection.Message)
	require.Equal(t, status, rejection.Status)
}

// The requests cross a real connection, because net/http rewrites some headers.
func TestAcceptsSDKSignatures(t *testing.T) {
	authenticator := newTestAuthenticator(0)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := readVerifiedBody(authenticator, request)
		if err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		_, _ = response.Write(append([]byte(request.URL.Path), body...))
	}))
	defer server.Close()
	text := rapid.StringOf(rapid.RuneFrom([]rune("ab/.%+ ;=&?#~*'\x00\n\x7fé日😀")))
	rapid.Check(t, func(t *rapid.T) {
		path := "/bucket/" + text.Draw(t, "key")
		body := rapid.SliceOf(rapid.Byte()).Draw(t, "body")
		query := url.Values{"prefix": {text.Draw(t, "prefix")}, "part": {""}, "part-number": {"1"}, "partNumber": {"2"}}
		request, err := http.NewRequest(http.MethodPut, server.URL+httpbinding.EscapePath(path, false)+"?"+query.Encode(), bytes.NewReader(body))
		require.NoError(t, err)
		request.Header["X-Amz-Meta-Note"] = rapid.SliceOfN(rapid.StringMatching(`[a-c ,é]{0,12}`), 1, 3).Draw(t, "note")
		request.Header.Set("X-Amz-Meta-Sample_id-2b", "7")
		signRequest(t, request, rapid.SampledFrom([]string{unsignedPayload, hashPayload(body)}).Draw(t, "payload hash"))

		response, err := server.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		echoed, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, path+string(body), string(echoed))
	})
}

func TestAcceptsEitherEncodingOfThePath(t *testing.T) {
	signedAsSent := signRequest(t, newRequest("/bucket/a%2Fb(1)%7e", nil), unsignedPayload)
	_, err := newTestAuthenticator(0).Authenticate(signedAsSent)
	require.NoError(t, err)

	decodedByBrowser := signRequest(t, newRequest("/bucket/b%281%29", nil), unsignedPayload)
	decodedByBrowser.URL.RawPath = "/bucket/b(1)"
	_, err = newTestAuthenticator(0).Authenticate(decodedByBrowser)
	require.NoError(t, err)
}

func TestRejectsModifiedRequests(t *testing.T) {
	replaceInAuthorization := func(old, replacement string) func(*http.Request) {
		return func(r *http.Request) {
			r.Header.Set("Authorization", strings.Replace(r.Header.Get("Authorization"), old, replacement, 1))
		}
	}
	for name, test := range map[string]struct {
		modify func(*http.Request)
		status int
		code   string
	}{
		"method":          {func(r *http.Request) { r.Method = http.MethodDelete }, 403, "SignatureDoesNotMatch"},
		"path":            {func(r *http.Request) { r.URL.Path = "/bucket//key" }, 403, "SignatureDoesNotMatch"},
		"host":            {func(r *http.Request) { r.Host = "other.gateway.test:9000" }, 403, "SignatureDoesNotMatch"},
		"added parameter": {func(r *http.Request) { r.URL.RawQuery += "&tagging" }, 403, "SignatureDoesNotMatch"},
		"repeated name":   {func(r *http.Request) { r.URL.RawQuery += "&partNumber=2" }, 400, "InvalidArgument"},
		"signed header":   {func(r *http.Request) { r.Header.Set("If-None-Match", "x") }, 403, "SignatureDoesNotMatch"},
		"removed header":  {func(r *http.Request) { r.Header.Del("If-None-Match") }, 403, "SignatureDoesNotMatch"},
		"unsigned header": {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, 403, "AccessDenied"},
		"payload mode":    {func(r *http.Request) { r.Header.Set("X-Amz-Content-Sha256", unsignedPayload) }, 403, "SignatureDoesNotMatch"},
		"no payload hash": {func(r *http.Request) { r.Header.Del("X-Amz-Content-Sha256") }, 400, "InvalidRequest"},
		"body":            {func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader("ACGA")) }, 400, "XAmzContentSHA256Mismatch"},
		"short body":      {func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader("ACG")) }, 400, "IncompleteBody"},
		"access key":      {replaceInAuthorization("TESTACCESSKEY", "OTHER"), 403, "InvalidAccessKeyId"},
		"region":          {replaceInAuthorization(testRegion, "us-east-1"), 403, "SignatureDoesNotMatch"},
		"service":         {replaceInAuthorization("/s3/", "/sts/"), 400, "AuthorizationHeaderMalformed"},
		"scope date":      {replaceInAuthorization("20270108", "20270107"), 400, "AuthorizationHeaderMalformed"},
		"unsigned host":   {replaceInAuthorization("host;", ""), 400, "AuthorizationHeaderMalformed"},
		"anonymous":       {func(r *http.Request) { r.Header.Del("Authorization") }, 403, "AccessDenied"},
	} {
		t.Run(name, func(t *testing.T) {
			authenticator := newTestAuthenticator(0)
			build := func() *http.Request {
				request := newRequest("/bucket/key?partNumber=1", []byte("ACGT"))
				request.Header.Set("If-None-Match", "*")
				return signRequest(t, request, hashPayload([]byte("ACGT")))
			}
			_, err := readVerifiedBody(authenticator, build())
			require.NoError(t, err)

			request := build()
			test.modify(request)
			_, err = readVerifiedBody(authenticator, request)
			requireRejection(t, err, test.status, test.code)
		})
	}
}

func TestMismatchReachesAReaderThatStopsAtTheSize(t *testing.T) {
	request := signRequest(t, newRequest("/bucket/key", []byte("ACGA")), hashPayload([]byte("ACGT")))
	_, err := newTestAuthenticator(0).Authenticate(request)
	require.NoError(t, err)
	_, err = io.ReadFull(request.Body, make([]byte, 4))
	requireRejection(t, err, 400, "XAmzContentSHA256Mismatch")

	_, err = newTestAuthenticator(0).Authenticate(signRequest(t, newRequest("/bucket/key", nil), hashPayload([]byte("ACGT"))))
	requireRejection(t, err, 400, "XAmzContentSHA256Mismatch")
}

func TestClockSkew(t *testing.T) {
	for _, offset := range []time.Duration{-15 * time.Minute, 15 * time.Minute} {
		_, err := newTestAuthenticator(offset).Authenticate(signRequest(t, newRequest("/bucket", nil), unsignedPayload))
		require.NoError(t, err)
		_, err = newTestAuthenticator(offset + offset/100).Authenticate(signRequest(t, newRequest("/bucket", nil), unsignedPayload))
		requireRejection(t, err, 403, "RequestTimeTooSkewed")
	}
}

func TestPresignedURLs(t *testing.T) {
	const target = "/bucket/a%20b?X-Amz-Expires=3600&response-content-type=text%2Fplain%3B%20charset%3Dutf-8"
	for _, offset := range []time.Duration{-14 * time.Minute, 0, time.Hour} {
		_, err := newTestAuthenticator(offset).Authenticate(presignRequest(t, target))
		require.NoError(t, err)
	}
	_, err := newTestAuthenticator(time.Hour + time.Second).Authenticate(presignRequest(t, target))
	requireRejection(t, err, 403, "AccessDenied")

	_, err = newTestAuthenticator(-time.Minute).Authenticate(presignRequest(t, "/bucket/key?X-Amz-Expires=-1"))
	requireRejection(t, err, 403, "AccessDenied")

	extended := presignRequest(t, target)
	extended.URL.RawQuery = strings.Replace(extended.URL.RawQuery, "3600", "7200", 1)
	_, err = newTestAuthenticator(0).Authenticate(extended)
	requireRejection(t, err, 403, "SignatureDoesNotMatch")

	withCopySource := presignRequest(t, target)
	withCopySource.Header.Set("X-Amz-Copy-Source", "private/key")
	_, err = newTestAuthenticator(0).Authenticate(withCopySource)
	requireRejection(t, err, 403, "AccessDenied")

	_, err = newTestAuthenticator(0).Authenticate(presignRequest(t, "/bucket/key?X-Amz-Expires=604801"))
	requireRejection(t, err, 400, "AuthorizationQueryParametersError")
}

func TestSignatureVersion2NamesTheSetting(t *testing.T) {
	withHeader := newRequest("/bucket/key", nil)
	withHeader.Header.Set("Authorization", "AWS TESTACCESSKEY:c2lnbmF0dXJl")
	for _, request := range []*http.Request{withHeader, newRequest("/bucket/key?AWSAccessKeyId=TESTACCESSKEY&Signature=x&Expires=1&prefix=unsigned", nil)} {
		_, err := newTestAuthenticator(0).Authenticate(request)
		requireRejection(t, err, 400, "InvalidRequest")
		require.ErrorContains(t, err, `signature_version="s3v4"`)
	}
}

func TestCachedKeyFollowsTheAccount(t *testing.T) {
	authenticator := newTestAuthenticator(0)
	authenticate := func() error {
		_, err := authenticator.Authenticate(signRequest(t, newRequest("/bucket", nil), unsignedPayload))
		return err
	}
	require.NoError(t, authenticate())

	authenticator.findAccount = func(context.Context, string) (*clusterpb.User, string, error) {
		return &clusterpb.User{}, "new secret", nil
	}
	requireRejection(t, authenticate(), 403, "SignatureDoesNotMatch")

	authenticator.findAccount = func(context.Context, string) (*clusterpb.User, string, error) {
		return nil, "", rpc.Errorf(rpc.NoMajority, "no leader")
	}
	require.True(t, rpc.IsTransient(authenticate()))
}

// FuzzAuthenticate checks that input without a valid signature is rejected with an *Error.
func FuzzAuthenticate(f *testing.F) {
	seed := signRequest(f, newRequest("/other", nil), unsignedPayload)
	f.Add(seed.Header.Get("Authorization"), seed.Header.Get("X-Amz-Date"), "a=b&c")
	f.Add("", "", presignRequest(f, "/other?X-Amz-Expires=60").URL.RawQuery)
	f.Add("AWS4-HMAC-SHA256 Credential=/,SignedHeaders=host;;,Signature=0", "Fri, 08 Jan 2027 23:58:00 GMT", "%zz")
	authenticator := newTestAuthenticator(0)
	f.Fuzz(func(t *testing.T, authorization, date, rawQuery string) {
		request := newRequest("/bucket/key", nil)
		request.URL.RawQuery = rawQuery
		request.Header = http.Header{"Authorization": {authorization}, "X-Amz-Date": {date}}
		_, err := authenticator.Authenticate(request)
		require.IsType(t, &Error{}, err)
	})
}

func FuzzParseQuery(f *testing.F) {
	f.Add("prefix=a+b%2B&uploads&&x=%F0%9F%98%80=")
	f.Fuzz(func(t *testing.T, rawQuery string) {
		query, err := ParseQuery(nil, rawQuery)
		if err != nil {
			return
		}
		expected, err := url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
		require.NoError(t, err)
		actual := url.Values{}
		for _, parameter := range query {
			actual.Add(parameter.Name, parameter.Value)
		}
		require.Equal(t, expected, actual)
	})
}

func BenchmarkVerify(b *testing.B) {
	request := newRequest("/bucket/runs/2027/sample-000123.vcf?x-id=PutObject", make([]byte, 4096))
	request.Header.Set("Amz-Sdk-Invocation-Id", "0b0f7c9e-5d1b-4a55-9f0e-3d1c2b4a5e6f")
	request.Header.Set("Amz-Sdk-Request", "attempt=1; max=3")
	request.Header.Set("Content-Type", "application/octet-stream")
	request.Header.Set("X-Amz-Checksum-Crc32", "AAAAAA==")
	signRequest(b, request, unsignedPayload)
	query, _ := ParseQuery(nil, request.URL.RawQuery)
	authenticator := newTestAuthenticator(0)
	var payload Payload
	b.Run("cached key", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if _, err := authenticator.Verify(request, query, &payload); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("derived key", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			clear(authenticator.signingKeys.keys)
			if _, err := authenticator.Verify(request, query, &payload); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("SDK signer", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			signRequest(b, request, unsignedPayload)
		}
	})
}
