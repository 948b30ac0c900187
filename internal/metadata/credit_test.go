package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestOnlyACommitOfResultsIsRefusable(t *testing.T) {
	for expected, mutation := range map[bool]*metadatapb.Mutation{
		true:  {Operation: &metadatapb.Mutation_CommitBatch{CommitBatch: &metadatapb.ResultBatch{}}},
		false: {Operation: &metadatapb.Mutation_AddPinKeys{AddPinKeys: &metadatapb.AddPinKeys{}}},
	} {
		encoded, err := mutation.MarshalVT()
		require.NoError(t, err)
		request := &metadatapb.ProposeRequest{WorkClass: uint32(credit.Job), WorkCost: 100, Command: &metadatapb.Command{Mutations: [][]byte{encoded}}}
		require.Equal(t, credit.Work{Class: credit.Job, Cost: 100, IsRefusable: expected}, classifyProposal(request))
	}
}

func TestBatchIsChargedByItsBytesUpToItsResultCount(t *testing.T) {
	for resultSize, expectedCost := range map[int]uint32{126: 20, 60_000: 100} {
		batch := &metadatapb.ResultBatch{Results: slices.Repeat([][]byte{make([]byte, resultSize)}, 100)}
		require.Equal(t, expectedCost, credit.GetWork(withBatchCost(t.Context(), batch)).Cost)
	}
}
