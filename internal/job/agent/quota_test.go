package agent

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestLimitAppliesToARunningTask(t *testing.T) {
	j := &jobState{plan: &jobpb.Plan{Stages: []*jobpb.Stage{{}, {}}}}
	writer := (&attempt{job: j}).limitOutput(io.Discard)
	require.NotNil(t, writer)
	_, err := writer.Write(make([]byte, 1000))
	require.NoError(t, err)
	j.intermediateQuota.update(&jobpb.OutputQuota{RemainingBytes: 1000, ReadId: 1})
	_, err = writer.Write([]byte("a"))
	require.Error(t, err)
	require.EqualValues(t, api.QuotaExceeded, writer.failure.Code)
}
