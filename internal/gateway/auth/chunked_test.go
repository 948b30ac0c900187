package auth

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const (
	testTrailerName  = "x-amz-checksum-crc32"
	testTrailerValue = "y/Q5Jg=="
)

var chunkedModes = []string{unsignedChunksWithTrailer, signedChunks, signedChunksWithTrailer}

// buildChunkedRequest returns a request without Content-Length, and the framed body for it.
func buildChunkedRequest(t require.TestingT, mode string, data []byte, chunkSize int, declareSize bool) (*http.Request, []byte) {
	request := newRequest("/bucket/key", nil)
	request.ContentLength = -1
	request.Header.Set("Content-Encoding", "aws-chunked")
	if declareSize {
		request.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(len(data)))
	}
	if mode != signedChunks {
		request.Header.Set("X-Amz-Trailer", testTrailerName)
	}
	signature, err := v4.GetSignedRequestSignature(signRequest(t, request, mode))
	require.NoError(t, err)

	// An event stream's message without headers is signed exactly as an S3 chunk is.
	chunkSigner := v4.NewStreamSigner(testCredentials, "s3", testRegion, signature)
	var body []byte
	for _, chunk := range append(slices.Collect(slices.Chunk(data, chunkSize)), nil) {
		body = fmt.Appendf(body, "%x", len(chunk))
		if mode != unsignedChunksWithTrailer {
			signature, err = chunkSigner.GetSignature(context.Background(), nil, chunk, testTime)
			require.NoError(t, err)
			body = fmt.Appendf(body, ";chunk-signature=%x", signature)
		}
		if body = append(body, "\r\n"...); len(chunk) > 0 {
			body = fmt.Appendf(body, "%s\r\n", chunk)
		}
	}
	if mode != signedChunks {
		body = fmt.Appendf(body, "%s:%s\r\n", testTrailerName, testTrailerValue)
	}
	if mode == signedChunksWithTrailer {
		body = fmt.Appendf(body, "x-amz-trailer-signature:%s\r\n", signTrailer(signature))
	}
	return request, append(body, "\r\n"...)
}

// signTrailer is independent of the code under test, because the SDK has no signed trailers.
func signTrailer(previous []byte) string {
	scope := []string{"20270108", testRegion, "s3", "aws4_request"}
	text := fmt.Sprintf("AWS4-HMAC-SHA256-TRAILER\n20270108T235800Z\n%s\n%x\n%s",
		strings.Join(scope, "/"), previous, hashPayload([]byte(testTrailerName+":"+testTrailerValue+"\n")))
	key := []byte("AWS4" + testCredentials.SecretAccessKey)
	for _, message := range append(scope, text) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(message))
		key = mac.Sum(nil)
	}
	return hex.EncodeToString(key)
}

func decodeChunkedBody(request *http.Request, body io.Reader) (data []byte, trailer string, err error) {
	request.Body = io.NopCloser(body)
	if data, err = readVerifiedBody(newTestAuthenticator(0), request); err != nil {
		return nil, "", err
	}
	return data, request.Body.(*Payload).GetTrailer(), nil
}

func TestChunkedBodiesDecodeExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mode := rapid.SampledFrom(chunkedModes).Draw(t, "mode")
		expected := bytes.Repeat([]byte("0\r\n\r\nA"), 3000)[:rapid.IntRange(0, 18000).Draw(t, "size")]
		request, body := buildChunkedRequest(t, mode, expected, rapid.IntRange(1, 9000).Draw(t, "chunk size"), rapid.Bool().Draw(t, "declare size"))
		wrappers := []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader}
		actual, trailer, err := decodeChunkedBody(request, wrappers[rapid.IntRange(0, 2).Draw(t, "reader")](bytes.NewReader(body)))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, mode != signedChunks, trailer == testTrailerValue)
	})
}

func TestEveryTruncationIsRejected(t *testing.T) {
	for _, mode := range chunkedModes {
		for _, declareSize := range []bool{false, true} {
			request, body := buildChunkedRequest(t, mode, []byte("ACGTACGTAC"), 4, declareSize)
			for length := range body {
				_, _, err := decodeChunkedBody(request, bytes.NewReader(body[:length]))
				requireRejection(t, err, 400, "IncompleteBody")
			}
		}
	}
}

func TestEveryModifiedByteOfSignedChunksIsRejected(t *testing.T) {
	for _, mode := range []string{signedChunks, signedChunksWithTrailer} {
		request, body := buildChunkedRequest(t, mode, []byte("ACGTACGTAC"), 4, false)
		for index := range body {
			modified := bytes.Clone(body)
			modified[index] ^= 2
			_, _, err := decodeChunkedBody(request, bytes.NewReader(modified))
			require.IsType(t, &Error{}, err, "%q", modified)
		}
	}
}

func TestMalformedUnsignedChunks(t *testing.T) {
	const trailer = testTrailerName + ":" + testTrailerValue + "\r\n"
	for body, code := range map[string]string{
		"3\r\nACG\r\n0\r\n" + trailer + "\r\n":               "IncompleteBody",
		"5\r\nACGTA\r\n0\r\n" + trailer + "\r\n":             "IncompleteBody",
		"4\r\nACGT\r\n1\r\nA\r\n0\r\n" + trailer + "\r\n":    "IncompleteBody",
		"3\r\nACGT\r\n0\r\n" + trailer + "\r\n":              "IncompleteBody",
		"-4\r\nACGT\r\n0\r\n" + trailer + "\r\n":             "IncompleteBody",
		strings.Repeat("0", 5000) + "4\r\nACGT\r\n0\r\n\r\n": "IncompleteBody",
		"4\r\nACGT\r\n0\r\n\r\n":                             "MalformedTrailerError",
		"4\r\nACGT\r\n0\r\nx-amz-checksum-sha1:AA==\r\n\r\n": "MalformedTrailerError",
		"4\r\nACGT\r\n0\r\n" + trailer + trailer + "\r\n":    "MalformedTrailerError",
		"4\r\nACGT\r\n0\r\n" + trailer + "\r\n4\r\nACGT\r\n": "MalformedTrailerError",
		"4\r\nACGT\r\n0\r\n" + strings.Repeat("\r\n", 1000):  "MalformedTrailerError",
	} {
		request, _ := buildChunkedRequest(t, unsignedChunksWithTrailer, []byte("ACGT"), 4, true)
		_, _, err := decodeChunkedBody(request, strings.NewReader(body))
		requireRejection(t, err, 400, code)
	}
}

// FuzzChunkedBody checks that a body is rejected with an *Error unless it has the declared size and, if signed, the signed bytes.
func FuzzChunkedBody(f *testing.F) {
	const data = "ACGTACGTAC"
	var requests []*http.Request
	for index, mode := range chunkedModes {
		request, body := buildChunkedRequest(f, mode, []byte(data), 4, true)
		requests = append(requests, request)
		f.Add(uint8(index), body)
	}
	f.Fuzz(func(t *testing.T, selector uint8, body []byte) {
		index := int(selector) % len(requests)
		actual, _, err := decodeChunkedBody(requests[index].Clone(t.Context()), bytes.NewReader(body))
		switch {
		case err != nil:
			require.IsType(t, &Error{}, err)
		case chunkedModes[index] == unsignedChunksWithTrailer:
			require.Len(t, actual, len(data))
		default:
			require.Equal(t, data, string(actual))
		}
	})
}
