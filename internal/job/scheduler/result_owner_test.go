package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestResultWithAnotherNodesTicketIsRefused(t *testing.T) {
	encoded, err := (&metadatapb.NewResult{Node: 1, Progress: &metadatapb.Progress{Revision: 1}}).MarshalVT()
	require.NoError(t, err)
	response := &jobpb.ExchangeResponse{Outcomes: []*jobpb.Outcome{{}, {Result: encoded}}}
	require.True(t, areResultsOfNode(response, 1))
	require.False(t, areResultsOfNode(response, 2))
	require.False(t, areResultsOfNode(&jobpb.ExchangeResponse{PlainResults: [][]byte{encoded}}, 2))
}
