package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const packedBatchSize = 64

func formatPackedKey(ordinal int) string { return fmt.Sprintf("out/%05d", ordinal) }

// commitInlineBatch commits the batch with this index to shard 0. The size of each output is its ordinal modulo 100, plus 1.
func (f *fixture) commitInlineBatch(index int) {
	batch := &metadatapb.ResultBatch{
		JobId: "job", Epoch: 1, Naming: &metadatapb.OutputNaming{BucketId: testBucket.Id, KeyPrefix: "out/"}, Provenance: &metadatapb.Provenance{JobId: "job"},
	}
	for ordinal := index * packedBatchSize; len(batch.Results) < packedBatchSize; ordinal++ {
		result := &metadatapb.NewResult{Ordinal: uint64(ordinal), Task: fmt.Appendf(nil, "%05d", ordinal), Blob: NewInlineBlob(0, make([]byte, ordinal%100+1))}
		encoded, _ := result.MarshalVT()
		batch.Results = append(batch.Results, encoded)
	}
	rejections, err := f.east.CommitResults(f.ctx, 0, testBucket, batch)
	require.NoError(f.t, err)
	require.Empty(f.t, rejections)
}

func (f *fixture) listReplicas() (replicas []*replica) {
	for _, node := range f.ListNodes(clusterpb.Role_ROLE_METADATA) {
		if server, _ := f.servers.Load(node.Name); server.(*Server).replicas[0].Load() != nil {
			replicas = append(replicas, server.(*Server).replicas[0].Load())
		}
	}
	return replicas
}

func TestOutputsAreReadableRightAfterTheirCommit(t *testing.T) {
	t.Parallel()
	const batchCount = 40
	f := newFixture(t, 1, 0)
	require.NoError(t, f.east.OpenJob(f.ctx, "job"))
	for index := range batchCount {
		f.commitInlineBatch(index)
		if index%16 == 15 {
			leader := f.getLeaderName(0)
			f.KillNode(leader)
			f.RestartNode(leader)
		}
		if ordinal := index*packedBatchSize + 1; index%3 == 0 {
			f.runConcurrently(8, func(number int) error {
				object, err := f.getClient(number).GetObject(f.ctx, testBucket, formatPackedKey(ordinal))
				if err == nil && object.Blob.Size != int64(ordinal%100+1) {
					return fmt.Errorf("output %d has %d bytes", ordinal, object.Blob.Size)
				}
				return err
			})
		} else if index%5 == 0 {
			require.NoError(t, f.west.DeleteObject(f.ctx, testBucket, formatPackedKey(ordinal), &metadatapb.Condition{Etag: "*"}))
			_, err := f.east.GetObject(f.ctx, testBucket, formatPackedKey(ordinal))
			require.ErrorIs(t, err, ErrNoSuchKey)
		}
	}
	results := f.collectResults("job")
	require.Len(t, results, batchCount*packedBatchSize)
	for ordinal, result := range results {
		index := ordinal / packedBatchSize
		require.Equal(t, ordinal%packedBatchSize == 1 && index%3 != 0 && index%5 == 0, result.Output == nil, "output %d", ordinal)
	}
	f.waitUntil("all replicas have unpacked their batches", func() bool {
		for _, local := range f.listReplicas() {
			if len(local.machine.ListPackedPhases()) > 0 {
				return false
			}
		}
		return true
	})
}

func TestStateHashesAgreeWhileOnlyOneReplicaUnpacks(t *testing.T) {
	t.Parallel()
	f := newFixtureWithOptions(t, clustertest.Options{ShardCount: 1, StateHashInterval: 100 * time.Millisecond})
	require.NoError(t, f.east.OpenJob(f.ctx, "job"))
	hashIndexes := map[uint64]bool{}
	for index := 0; len(hashIndexes) < 6; index++ {
		f.commitInlineBatch(index)
		require.EqualValues(t, index*packedBatchSize%100+1, f.getSize(formatPackedKey(index*packedBatchSize)))
		for _, local := range f.listReplicas() {
			status := local.group.GetStatus()
			require.Zero(t, status.HashMismatchIndex)
			require.Zero(t, status.DiscardCount)
			hashIndexes[status.StateHashIndex] = true
		}
	}
}
