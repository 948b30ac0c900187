package agent

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// slowStream takes its own duration for each call.
type slowStream time.Duration

func (s slowStream) Write(data []byte) (int, error) { return s.Read(data) }

func (s slowStream) Read(data []byte) (int, error) {
	time.Sleep(time.Duration(s))
	return len(data), nil
}

func TestTimeoutAfterAStallDiscardsTheAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, timeout := &jobpb.Limits{TimeoutMs: 60_000}, &api.TaskError{Code: api.Timeout}
		stdout := countingWriter{output: slowStream(100 * time.Millisecond)}
		for range 100 {
			_, _ = io.WriteString(&stdout, "a")
		}
		stdout.output = slowStream(4 * time.Second)
		_, _ = io.WriteString(&stdout, "a")
		require.NoError(t, stdout.stalls.checkFailure(timeout, limits))
		_, _ = meteredReader{slowStream(4 * time.Second), &stdout.stalls}.Read(nil)
		require.ErrorContains(t, stdout.stalls.checkFailure(timeout, limits), "stalled for 8s")
		require.NoError(t, stdout.stalls.checkFailure(&api.TaskError{Code: api.NonZeroExit}, limits))
	})
}
