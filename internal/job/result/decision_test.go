package result

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestCausePrecedesItsEffects(t *testing.T) {
	newFailure := func(message string) *jobpb.Failure { return &jobpb.Failure{Message: message} }
	var observed Observation
	require.True(t, observed.IsSuccess())
	for _, step := range []struct {
		observe         func()
		expectedFailure string
		expectedError   string
	}{
		{func() { observed.RefusedFiles = newFailure("files") }, "files", ""},
		{func() { observed.Command = newFailure("command") }, "command", ""},
		{func() { observed.Fault = errors.New("fault") }, "", "fault"},
		{func() { observed.RefusedOutput = newFailure("output") }, "output", ""},
		{func() { observed.InputFault = errors.New("checksum") }, "", "checksum"},
		{func() { observed.UnavailableInput = newFailure("input") }, "input", ""},
	} {
		step.observe()
		failure, err := Decide(&observed)
		require.Equal(t, step.expectedFailure, failure.GetMessage())
		if step.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.EqualError(t, err, step.expectedError)
		}
		require.False(t, observed.IsSuccess())
	}
}

func TestTimeoutAfterAStallDiscardsTheAttempt(t *testing.T) {
	observed := Observation{Command: &jobpb.Failure{Code: string(api.Timeout)}, Timeout: time.Minute, StallDuration: 4 * time.Second}
	_, err := Decide(&observed)
	require.NoError(t, err)
	observed.StallDuration *= 2
	_, err = Decide(&observed)
	require.ErrorContains(t, err, "stalled for 8s")
	observed.Command.Code = string(api.NonZeroExit)
	_, err = Decide(&observed)
	require.NoError(t, err)
}
