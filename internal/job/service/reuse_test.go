package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestResultOfAnEarlierVersionRunsAgain(t *testing.T) {
	record := &jobpb.Record{Plan: &jobpb.Plan{Stages: []*jobpb.Stage{{Commands: []string{"cat"}}}}}
	for version := uint32(1); version <= format.Current; version++ {
		body, err := (&jobpb.Result{FormatVersion: version}).MarshalVT()
		require.NoError(t, err)
		reusable, output := ReusableOutputs{}, &metadatapb.Object{Blob: &blobpb.Blob{Size: 1, Data: []byte("1")}}
		require.NoError(t, reusable.addRows(record, []*metadatapb.TaskResult{{Body: body, Output: output}}, nil))
		require.Equal(t, version >= format.Version5, len(reusable) == 1, "version %d", version)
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
