package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestResultOfVersion2IsRetriedButNotReused(t *testing.T) {
	record := &jobpb.Record{Plan: &jobpb.Plan{Stages: []*jobpb.Stage{{Commands: []string{"cat"}}}}}
	isReusable := func(result *jobpb.Result, isRetried bool) bool {
		body, err := result.MarshalVT()
		require.NoError(t, err)
		reusable, output := ReusableOutputs{}, &metadatapb.Object{Blob: &blobpb.Blob{Size: 1, Data: []byte("1")}}
		require.NoError(t, reusable.addRows(record, []*metadatapb.TaskResult{{Body: body, Output: output}}, isRetried))
		return len(reusable) == 1
	}
	require.True(t, isReusable(&jobpb.Result{FormatVersion: format.Version3, ProgramChecksum: 1}, false))
	require.True(t, isReusable(&jobpb.Result{FormatVersion: format.Version2}, true))
	require.False(t, isReusable(&jobpb.Result{FormatVersion: format.Version2}, false))
	require.False(t, isReusable(&jobpb.Result{FormatVersion: format.Version3}, false), "a retry has copied it from version 2")
}
