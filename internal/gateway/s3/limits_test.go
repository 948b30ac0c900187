package s3_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// startStalledUploads returns once the gateway has asked for the body of each, and has been sent sentSize bytes of it.
func (f *fixture) startStalledUploads(count, sentSize int) {
	client := &http.Client{Transport: &http.Transport{ExpectContinueTimeout: 1 << 62}}
	var requests sync.WaitGroup
	f.t.Cleanup(requests.Wait)
	for range count {
		reader, writer := io.Pipe()
		f.t.Cleanup(func() { _ = writer.CloseWithError(io.ErrUnexpectedEOF) })
		request := f.newSignedRequest("PUT", "/stalled", "")
		request.Body, request.GetBody, request.ContentLength = reader, nil, 100<<20
		request.Header.Set("Expect", "100-continue")
		requests.Go(func() {
			if response, err := client.Do(request); err == nil {
				_ = response.Body.Close()
			}
		})
		_, err := writer.Write(make([]byte, sentSize))
		require.NoError(f.t, err)
	}
}

func testStalledUploads(_ *testing.T, f *fixture) {
	f.startStalledUploads(600, 1)
	data := generateBytes(1, 5<<20)
	f.putObject("large", data)
	f.requireObject("large", data)
	f.requireStatus(http.StatusOK, "GET", "?list-type=2", "")
}

func testDocumentWithTooManyTags(t *testing.T, f *fixture) {
	reply := f.requireStatus(http.StatusBadRequest, "PUT", "?lifecycle", "<LifecycleConfiguration>"+strings.Repeat("<Rule/>", 200_100))
	require.Contains(t, reply.body, "exceeds the limit of 200100 tags")
}
