package invocation

import (
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func beginAttempt(id, numberText string, scope ...string) *Attempt {
	request := httptest.NewRequest("PUT", "/", nil)
	request.Header.Set(idHeader, id)
	request.Header.Set(numberHeader, numberText)
	return GetAttempt(new(Attempt).Begin(request, time.Now(), scope...))
}

func TestHeaders(t *testing.T) {
	for text, expected := range map[string]uint32{
		"attempt=1": 1, "attempt=1; max=1": 1, "ttl=20270108T135837Z; attempt=3; max=5": 3, "": 2, "attempt=0": 2, "attempt=99999999999": 2,
	} {
		require.Equal(t, expected, beginAttempt("id", text).Number, text)
	}
	require.False(t, beginAttempt("", "attempt=2").IsRetry())
	require.Equal(t, beginAttempt("id", "attempt=1", "a", "b").ID, beginAttempt("id", "attempt=2", "a", "b").ID)
	require.NotEqual(t, beginAttempt("id", "", "a", "b").ID, beginAttempt("id", "", "ab", "").ID)
}

func TestOnlyS5cmdIsKnownToRetry(t *testing.T) {
	for program, expected := range map[string]bool{"aws-sdk-go/1.44.298": true, "aws-sdk-go-v2/1.41.0": false, "rclone/v1.73.3": false, "curl/7.88.1": false} {
		request, attempt := httptest.NewRequest("PUT", "/", nil), new(Attempt)
		request.Header.Set("User-Agent", program)
		attempt.IdentifyByHeaders(request)
		require.Equal(t, expected, attempt.RetriesUnavailable, program)
	}
}

func TestCheckClientSeesSilenceAndClose(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	attempt := new(Attempt)
	attempt.Begin(httptest.NewRequestWithContext(RecordConnection(t.Context(), server), "PUT", "/", nil), time.Now())

	_, err = client.Write([]byte("request"))
	require.NoError(t, err)
	_, err = io.ReadFull(server, make([]byte, len("request")))
	require.NoError(t, err)
	time.Sleep(200 * time.Millisecond)
	deadline, err := attempt.CheckClient()
	require.NoError(t, err)
	require.Less(t, time.Until(deadline), MaxDelay-100*time.Millisecond, "the deadline counts from the last byte")

	require.NoError(t, client.Close())
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.ErrorContains(t, attempt.Prolong(), "closed the connection")
}

func TestProlongedAttemptIsVoidAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attempt := new(Attempt)
		attempt.Begin(httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil), time.Now())
		require.NoError(t, attempt.Prolong())
		time.Sleep(time.Hour)
		synctest.Wait()
		deadline, err := attempt.CheckClient()
		require.NoError(t, err)
		require.Equal(t, MaxDelay, time.Until(deadline))

		// In a paused process, the clock advances and no timer runs.
		attempt.prolongation.Load().deadline.Store(new(deadline.Add(-MaxDelay)))
		time.Sleep(2 * renewalInterval)
		_, err = attempt.CheckClient()
		require.ErrorContains(t, err, "has stalled")
		require.ErrorContains(t, attempt.Prolong(), "has stalled")
	})
}
