package agent

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestLimitAppliesToARunningTask(t *testing.T) {
	j := &jobState{plan: &jobpb.Plan{Stages: []*jobpb.Stage{{}, {}}}}
	writer := (&attempt{job: j}).limitOutput(io.Discard)
	require.NotNil(t, writer)
	_, err := writer.Write(make([]byte, 1000))
	require.NoError(t, err)
	j.intermediateQuota.update(&jobpb.OutputQuota{RemainingBytes: 1000, ReadId: 1, IsFreeSpace: true})
	_, err = writer.Write([]byte("a"))
	require.Error(t, err)
	require.EqualValues(t, api.OutOfSpace, writer.failure.Code)
}

func TestKnownBugEachRunningTaskGetsTheWholeLimit(t *testing.T) {
	const limit, taskCount = 1000, 20
	j := &jobState{plan: &jobpb.Plan{Stages: []*jobpb.Stage{{}, {}}}}
	j.intermediateQuota.update(&jobpb.OutputQuota{RemainingBytes: limit, ReadId: 1, IsFreeSpace: true})
	writtenBytes := 0
	for range taskCount {
		count, _ := (&attempt{job: j}).limitOutput(io.Discard).Write(make([]byte, limit))
		writtenBytes += count
	}
	var violation error
	if writtenBytes == taskCount*limit {
		violation = fmt.Errorf("running tasks wrote %d bytes under a limit of %d", writtenBytes, limit)
	}
	testenv.ExpectBug(t, "N315", violation)
}
