package service

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sortedlist"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestResultOfAnEarlierVersionRunsAgain(t *testing.T) {
	record := &jobpb.Record{Plan: &jobpb.Plan{Stages: []*jobpb.Stage{{Commands: []string{"cat"}}}}}
	for version := uint32(1); version <= format.Current; version++ {
		body, err := (&jobpb.Result{FormatVersion: version}).MarshalVT()
		require.NoError(t, err)
		reusable, output := ReusableOutputs{entries: sortedlist.New("", maxReusableRunSize)}, &metadatapb.Object{Blob: &blobpb.Blob{Size: 1, Data: []byte("1")}}
		require.NoError(t, reusable.addRows(record, []*metadatapb.TaskResult{{Body: body, Output: output}}, nil))
		require.Equal(t, version >= format.Version5, !reusable.IsEmpty(), "version %d", version)
	}
}

func TestResultOfAnotherJoinRunsAgain(t *testing.T) {
	newPlan := func(joinsText bool) *jobpb.Plan {
		plan := &jobpb.Plan{Stages: []*jobpb.Stage{{Commands: []string{"cat"}}}, PieceSize: 1 << 20, JoinsText: joinsText}
		plan.MapDigest = computeMapDigest(plan)
		return plan
	}
	require.True(t, canReuseResults(newPlan(true), newPlan(true)))
	require.False(t, canReuseResults(newPlan(true), newPlan(false)))
}

func TestReusableResultsBeyondTheirMemoryAreFoundInAFile(t *testing.T) {
	const count = 20_000
	record := &jobpb.Record{Plan: &jobpb.Plan{Stages: []*jobpb.Stage{{Commands: []string{"cat"}}}}}
	reusable := ReusableOutputs{entries: sortedlist.New(t.TempDir(), 32<<10)}
	defer reusable.Close()
	body, err := (&jobpb.Result{FormatVersion: format.Current}).MarshalVT()
	require.NoError(t, err)
	getRowKey := func(index int) []byte { return fmt.Appendf(nil, "lab\x00%d", index) }
	// The later job has every second result.
	for step, output := range map[int]string{1: "reused", 2: "a retry"} {
		reusable.jobCount = byte(step)
		for index := 0; index < count; index += step {
			data := fmt.Append(nil, output, index)
			row := &metadatapb.TaskResult{Task: getRowKey(index), Body: body, Output: &metadatapb.Object{Blob: &blobpb.Blob{Size: int64(len(data)), Data: data}}}
			require.NoError(t, reusable.addRows(record, []*metadatapb.TaskResult{row}, nil))
		}
	}
	require.NoError(t, reusable.entries.SortKeys(t.Context()))
	require.Less(t, reusable.EstimateSize(), int64(96<<10))
	for index := 0; index < count; index += 7 {
		reused, err := reusable.FindOutput(jobplan.GetReuseKey(getRowKey(index), nil))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint([]string{"a retry", "reused"}[index%2], index), string(reused.Blob.Data))
	}
	reused, err := reusable.FindOutput(jobplan.GetReuseKey(getRowKey(count), nil))
	require.NoError(t, err)
	require.Nil(t, reused)
}
