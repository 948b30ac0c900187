package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func newStagedFileProposal(t testing.TB, change func(*metadatapb.Command, *metadatapb.Mutation)) *metadatapb.ProposeRequest {
	command := &metadatapb.Command{Writer: 1, Node: uint32(firstNode), Progress: &metadatapb.Progress{Mark: 2}}
	put := &metadatapb.PutObject{Object: &metadatapb.Object{Key: "job/0/files/id"}}
	mutation := &metadatapb.Mutation{
		Writer: 1, Sequence: 1, Bucket: metadatapb.NewBucketRef(cluster.NewIntermediateBucket(cluster.IntermediateBucketID)),
		Operation: &metadatapb.Mutation_PutObject{PutObject: put},
	}
	change(command, mutation)
	encoded, err := mutation.MarshalVT()
	require.NoError(t, err)
	command.Mutations = [][]byte{encoded}
	return &metadatapb.ProposeRequest{Command: command}
}

func TestStorageProposalHasOnlyThePermittedFields(t *testing.T) {
	type command = metadatapb.Command
	type mutation = metadatapb.Mutation
	require.NoError(t, authorizeStorageProposal(firstNode, newStagedFileProposal(t, func(*command, *mutation) {})))
	require.Error(t, authorizeStorageProposal(firstNode, &metadatapb.ProposeRequest{}))
	for name, change := range map[string]func(*command, *mutation){
		"another node":  func(c *command, _ *mutation) { c.Node = uint32(secondNode) },
		"no writer":     func(c *command, _ *mutation) { c.Writer = 0 },
		"resolution":    func(c *command, _ *mutation) { c.Resolutions = []*metadatapb.Resolution{{}} },
		"clock":         func(c *command, _ *mutation) { c.Clock = &metadatapb.ClockReading{} },
		"obsolete rows": func(c *command, _ *mutation) { c.ObsoleteRows = [][]byte{{}} },
		"no bucket":     func(_ *command, m *mutation) { m.Bucket = nil },
		"versioning":    func(_ *command, m *mutation) { m.Bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED },
		"attempt":       func(_ *command, m *mutation) { m.Attempt = &metadatapb.Attempt{} },
		"staging":       func(_ *command, m *mutation) { m.GetPutObject().Incarnations = []uint64{1} },
		"condition":     func(_ *command, m *mutation) { m.GetPutObject().Condition = &metadatapb.Condition{} },
		"empty operation": func(_ *command, m *mutation) {
			m.Bucket, m.Operation = nil, &metadatapb.Mutation_ExpireWriter{}
		},
	} {
		require.Error(t, authorizeStorageProposal(firstNode, newStagedFileProposal(t, change)), name)
	}
}

func BenchmarkAuthorizeStagedFile(b *testing.B) {
	request := newStagedFileProposal(b, func(*metadatapb.Command, *metadatapb.Mutation) {})
	for b.Loop() {
		if err := authorizeStorageProposal(firstNode, request); err != nil {
			b.Fatal(err)
		}
	}
}
