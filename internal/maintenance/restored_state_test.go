package maintenance_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
)

func TestRemovalOfANodeThatIsDownIsRefusedWhileASalvageIsPending(t *testing.T) {
	const name = "east-storage-2"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.StopNode(name)
	formatProblems := func(t require.TestingT, request api.ChangeRequest) string {
		plan, err := topology.NewAdministrator(f.objects).RemoveNode(f.ctx, name, &request)
		require.NoError(t, err)
		return strings.Join(plan.Problems, "; ")
	}
	f.waitUntil(func(c *assert.CollectT) { assert.Empty(c, formatProblems(c, api.ChangeRequest{})) })
	require.NoError(t, f.objects.Member.SetSalvagePending(f.ctx, true))
	f.waitUntil(func(c *assert.CollectT) {
		assert.Contains(c, formatProblems(c, api.ChangeRequest{Force: true}), "mobula admin salvage")
	})
	require.Empty(t, formatProblems(t, api.ChangeRequest{Force: true, AcceptDataLoss: true}))
}

func TestLeaderAuditsItsShardAgainAfterEachRestore(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", generateBytes(1, 1000))
	const generationShift = 56 // Within the bits that consensus.SplitTerm reads as the generation.
	var term atomic.Uint64
	defer maintenance.StartShardWorkers(f.objects, func(uint32) uint64 { return term.Load() }).Close()
	for generation := range uint64(2) {
		stored := f.getBlob("key")
		require.NoError(t, f.objects.Metadata.RemoveCopy(f.ctx, f.objects.Member.GetMap().GetPlacementEpoch(), stored, stored.Copies[0]))
		term.Store(generation<<generationShift | 1)
		f.waitForCopies(oneCopyPerSite)
		time.Sleep(3 * time.Second) // The audit repeats once after a move, and is then postponed.
	}
}

func TestRollbackFailsAWriteInFlightToABucketThatItRemoves(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), t.TempDir()
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	require.NoError(t, f.client.CreateBucket(f.ctx, "later"))
	later := f.objects.Member.GetMap().GetBucket("later")
	f.restoreAllGroups(directory)
	writeObject := func(bucket *clusterpb.Bucket) error {
		writer := f.objects.NewWriter(f.ctx, bucket, "key", object.WriteOptions{})
		defer writer.Close()
		_, err := writer.CommitObject(&metadatapb.Attributes{}, nil)
		return err
	}
	f.waitUntil(func(c *assert.CollectT) { assert.NoError(c, writeObject(f.bucket)) })
	require.ErrorIs(t, writeObject(later), object.ErrNoSuchBucket)
}
