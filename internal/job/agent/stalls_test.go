package agent

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowStream takes its own duration for each call.
type slowStream time.Duration

func (s slowStream) Write(data []byte) (int, error) { return s.Read(data) }

func (s slowStream) Read(data []byte) (int, error) {
	time.Sleep(time.Duration(s))
	return len(data), nil
}

func TestOnlyLongCallsCountAsStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stdout := countingWriter{output: slowStream(100 * time.Millisecond)}
		for range 100 {
			_, _ = io.WriteString(&stdout, "a")
		}
		stdout.output = slowStream(4 * time.Second)
		_, _ = io.WriteString(&stdout, "a")
		require.Equal(t, 4*time.Second, stdout.stalls.getDuration())
		_, _ = meteredReader{slowStream(4 * time.Second), &stdout.stalls}.Read(nil)
		require.Equal(t, 8*time.Second, stdout.stalls.getDuration())
	})
}
