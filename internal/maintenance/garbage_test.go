package maintenance_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

func (f *fixture) waitForEmptyDisks() {
	f.t.Helper()
	f.waitUntil(func(c *assert.CollectT) {
		for _, name := range f.listStorageNodes() {
			store := f.GetNode(name).Store
			assert.Zero(c, store.GetUsage().CopyCount, name)
			assert.Zero(c, store.GetStoredBytes(), name)
			assert.LessOrEqual(c, len(f.listBlobFiles(name)), 1, "%s has more than a preallocated segment", name)
		}
	})
}

func (f *fixture) startUpload(key string, data []byte) (client.MultipartUpload, client.Part) {
	upload, err := f.client.CreateMultipartUpload(f.ctx, bucketName, key, client.PutOptions{})
	require.NoError(f.t, err)
	part, err := f.client.UploadPart(f.ctx, upload, 1, data)
	require.NoError(f.t, err)
	return upload, part
}

func TestDeletingEverythingReturnsTheSpace(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	f.putObjects("key", 100)
	f.putObjects("key", 100)
	// The queue keeps the deletions of a node that is down.
	f.StopNode("west-storage-1")
	f.deleteAllObjects()
	f.waitUntil(func(c *assert.CollectT) {
		backlog, err := maintenance.GetBacklog(f.ctx, f.objects)
		require.NoError(c, err)
		assert.Zero(c, backlog[rpc.ComputeNodeID("east-storage-1")].GarbageCount)
		assert.Positive(c, backlog[rpc.ComputeNodeID("west-storage-1")].GarbageCount)
	})
	f.StartNode("west-storage-1")
	f.waitForEmptyDisks()
}

func TestCollectionSparesPinnedVersionsAndReadsInProgress(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	pinned, streamed := generateBytes(1, 5000), generateBytes(2, 80<<20)
	f.putObject("pinned/key", pinned)
	f.putObject("streamed", streamed)
	pinnedBlob := f.getBlob("pinned/key")
	_, err := f.objects.Metadata.PinSnapshot(f.ctx, metadata.SnapshotRequest{
		ID: "snapshot", Selectors: []*metadatapb.Selector{{Bucket: metadatapb.NewBucketRef(f.bucket), Prefix: "pinned/"}},
	})
	require.NoError(t, err)
	reader, err := f.objects.Blobs.OpenReader(f.ctx, f.getBlob("streamed"), 0, int64(len(streamed)))
	require.NoError(t, err)
	f.deleteAllObjects()
	f.collectGarbage()
	require.EqualValues(t, 2, f.countStoredCopies())

	digest := md5.New()
	_, err = io.Copy(digest, reader)
	require.NoError(t, err)
	require.Equal(t, md5.Sum(streamed), [md5.Size]byte(digest.Sum(nil)))
	for _, stored := range pinnedBlob.Copies {
		actual, err := f.GetNode(f.getNodeName(stored)).Store.ReadSmall(stored.Id, nil)
		require.NoError(t, err)
		require.Equal(t, pinned, actual)
	}
	require.NoError(t, f.objects.Metadata.ReleaseSnapshot(f.ctx, "snapshot"))
	f.waitForEmptyDisks()
}

// The proposal reaches the shard, and the caller times out without a reply.
func TestWriteOfUnknownOutcomeIsAbsentOrWhole(t *testing.T) {
	f := newFixture(t, nodetest.Options{RoundTrip: 20 * time.Millisecond}, maintenance.Config{})
	committedCount := 0
	for index, timeout := range []time.Duration{0, time.Millisecond, 5 * time.Millisecond, 15 * time.Millisecond, 30 * time.Millisecond, time.Second} {
		if timeout == time.Second {
			f.Links.SetCuts(link.Direction{From: "east", To: "east-gateway-1"}, link.Direction{From: "west", To: "east-gateway-1"}, link.Direction{From: "witness", To: "east-gateway-1"})
		}
		key, data := fmt.Sprint("key", index), generateBytes(index, 3000)
		ticket, record := f.storeUncommitted(f.objects.Metadata, key, data)
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		_ = f.objects.Metadata.PutObject(ctx, ticket, metadatapb.NewBucketRef(f.bucket), record, nil)
		cancel()
		ticket.Close()
		f.expected[key] = data
	}
	f.Links.SetCuts()
	f.WaitReady()
	f.collectGarbage()
	for key := range f.expected {
		if _, err := f.client.HeadObject(f.ctx, bucketName, key); client.IsNotFound(err) {
			delete(f.expected, key)
		} else {
			require.NoError(t, err)
			committedCount++
		}
	}
	require.Positive(t, committedCount)
	f.restartAndCheckCopies()
	require.EqualValues(t, 2*committedCount, f.countStoredCopies())
}

func TestSweepNeverTakesAWriteInFlight(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	f.collectGarbage() // The nodes mark the shards, as they do at their start unless maintenance is disabled.
	reference := metadatapb.NewBucketRef(f.bucket)
	paused, pausedRecord := f.storeUncommitted(f.objects.Metadata, "paused", generateBytes(1, 3000))
	abandoned, _ := f.storeUncommitted(f.objects.Metadata, "abandoned", generateBytes(2, 3000))
	abandoned.Close()
	// The node does not claim this writer, as if it belonged to an earlier run.
	superseded := metadata.NewClient(f.objects.Member, slog.New(slog.DiscardHandler))
	defer superseded.Close()
	late, lateRecord := f.storeUncommitted(superseded, "late", generateBytes(3, 3000))
	require.NoError(t, superseded.ReportProgress(f.ctx))
	// This writer dies before any shard has heard of it.
	unregistered := metadata.NewClient(f.objects.Member, slog.New(slog.DiscardHandler))
	unregistered.Close()
	f.storeUncommitted(unregistered, "unregistered", generateBytes(4, 3000))

	require.EqualValues(t, 6, f.collectGarbage().OrphanCount)
	require.ErrorIs(t, superseded.PutObject(f.ctx, late, reference, lateRecord, nil), metadata.ErrTicketExpired)
	require.NoError(t, f.objects.Metadata.PutObject(f.ctx, paused, reference, pausedRecord, nil))
	f.expected["paused"] = generateBytes(1, 3000)
	f.restartAndCheckCopies()
	require.EqualValues(t, 2, f.countStoredCopies())
}

func TestOrphansOfACrashedGatewayAreCollectedInTheBackground(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	writer := f.GetGateway("west").Objects.Metadata
	f.storeUncommitted(writer, "key", generateBytes(1, 3000))
	require.NoError(t, writer.ReportProgress(f.ctx))
	f.KillNode("west-gateway-1")
	f.StartNode("west-gateway-1")
	f.waitUntil(func(c *assert.CollectT) { assert.Zero(c, f.countStoredCopies()) })
}

// A shard that was rolled back by less than the age of the marks has not heard of the later writers.
func TestManyCopiesOfUnknownWritersAreKept(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	f.collectGarbage()
	unknown := metadata.NewClient(f.objects.Member, slog.New(slog.DiscardHandler))
	unknown.Close()
	var writes sync.WaitGroup
	for range 300 {
		writes.Go(func() { f.storeUncommitted(unknown, "key", []byte("data")) })
	}
	writes.Wait()
	require.Zero(t, f.collectGarbage().OrphanCount)
	require.EqualValues(t, 600, f.countStoredCopies())
}

func TestNothingIsDeletedWithoutBothSites(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	f.putObjects("key", 20)
	f.putObjects("key", 20)
	abandoned, _ := f.storeUncommitted(f.objects.Metadata, "abandoned", generateBytes(1, 3000))
	abandoned.Close()
	require.NoError(t, f.objects.Metadata.ReportProgress(f.ctx))
	copyCount := f.countStoredCopies()
	// East and the witness are a majority, and then east is alone.
	for _, stopped := range [][]string{{"west-metadata-1", "west-metadata-2"}, {"witness-metadata-1"}} {
		for _, name := range stopped {
			f.StopNode(name)
		}
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		var steps sync.WaitGroup
		steps.Go(func() {
			_, err := maintenance.DrainGarbage(ctx, f.objects, 0)
			assert.Error(t, err)
		})
		steps.Go(func() {
			_, err := maintenance.SweepMethod.Call(ctx, f.objects.Member.GetTransport(), rpc.ComputeNodeID("east-storage-1"), &maintenancepb.SweepRequest{})
			assert.Error(t, err)
		})
		steps.Wait()
		cancel()
		require.Equal(t, copyCount, f.countStoredCopies())
	}
}

func TestCompletionRacesLeaveTheObjectIntact(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	west := f.newClient(f.WestURL)
	for round := range 24 {
		key, data := fmt.Sprint("key", round), generateBytes(round, []int{4000, largeSize}[round%2])
		upload, part := f.startUpload(key, data)
		etags := make([]string, 2)
		var race sync.WaitGroup
		for index, completer := range []*client.Client{f.client, west} {
			race.Go(func() {
				etags[index], _ = completer.CompleteMultipartUpload(f.ctx, upload, []client.Part{part}, client.PutOptions{})
			})
		}
		race.Go(func() { _, _ = west.UploadPart(f.ctx, upload, 1, data) })
		if round%3 == 0 {
			race.Go(func() {
				time.Sleep(time.Duration(round) * time.Millisecond)
				_ = west.AbortMultipartUpload(f.ctx, upload)
			})
		}
		race.Go(func() { _, _ = west.CollectGarbage(f.ctx) })
		race.Wait()
		if etags = slices.DeleteFunc(etags, func(etag string) bool { return etag == "" }); len(etags) == 0 {
			require.Zero(t, round%3, "round %d has no abort and no completion", round)
			continue
		}
		require.Equal(t, etags[0], etags[len(etags)-1])
		if f.expected[key] = data; round%4 == 1 {
			f.putObject(key, []byte("newer"))
			_, _ = west.CompleteMultipartUpload(f.ctx, upload, []client.Part{part}, client.PutOptions{})
		}
	}
	f.restartAndCheckCopies()
	f.collectGarbage()
	require.EqualValues(t, 2*len(f.expected), f.countStoredCopies())
}

func TestUploadsOfADeletedBucketAreRemoved(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	f.startUpload("key", generateBytes(1, 3000))
	f.collectGarbage()
	require.EqualValues(t, 2, f.countStoredCopies())
	// These are the steps of a gateway that fails before it removes the uploads.
	deleting, err := f.objects.Member.BeginBucketDeletion(f.ctx, f.bucket.Id)
	require.NoError(t, err)
	_, err = f.objects.Metadata.FenceBucket(f.ctx, metadatapb.NewBucketRef(deleting))
	require.NoError(t, err)
	f.collectGarbage()
	require.EqualValues(t, 2, f.countStoredCopies(), "the deletion can still be cancelled")
	require.NoError(t, f.objects.Member.FinishBucketDeletion(f.ctx, deleting.Id, deleting.Generation, 0))
	require.EqualValues(t, 2, f.collectGarbage().GarbageCount)
	require.Zero(t, f.countStoredCopies())
}

func TestCancelledJobAndAbandonedUploadReturnToBaseline(t *testing.T) {
	f := newFixture(t, nodetest.Options{Jobs: true}, maintenance.Config{UploadLifetime: 3 * time.Second})
	if f.GetNode("east-storage-1").Sandboxes == nil {
		testenv.SkipUnlessRequired(t, "this machine cannot build a sandbox")
	}
	f.putObjects("input/", 10)
	// A hedged write leaves a surplus copy for a while, so the baseline comes from the records.
	var baseline uint64
	for key := range f.expected {
		baseline += uint64(len(f.getBlob(key).Copies))
	}
	waitForBaseline := func() { f.waitUntil(func(c *assert.CollectT) { assert.Equal(c, baseline, f.countStoredCopies()) }) }
	waitForBaseline()
	id, err := f.client.SubmitJob(f.ctx, &api.JobSpec{
		Inputs: []string{"s3://" + bucketName + "/input/"},
		Phases: []api.Phase{{Type: "map", Command: "cat; seq 10000"}, {Type: "reduce", Command: "sleep 600"}},
	})
	require.NoError(t, err)
	f.waitUntil(func(c *assert.CollectT) { assert.Greater(c, f.countStoredCopies(), baseline) })
	require.NoError(t, f.client.CancelJob(f.ctx, id))
	// On a busy machine, an upload can expire before its part is stored.
	f.waitUntil(func(c *assert.CollectT) {
		upload, err := f.client.CreateMultipartUpload(f.ctx, bucketName, "abandoned", client.PutOptions{})
		require.NoError(c, err)
		_, err = f.client.UploadPart(f.ctx, upload, 1, generateBytes(1, largeSize))
		require.NoError(c, err)
	})
	waitForBaseline()
	f.checkCopies(t, oneCopyPerSite)
}

func TestFullDiskRefusesWritesUntilDeletesReturnSpace(t *testing.T) {
	limitCapacity := func(config *node.Config) { config.StorageCapacityBytes = 8 << 20 }
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 1, Configure: limitCapacity}, maintenance.Config{})
	for index := 0; ; index++ {
		key, data := fmt.Sprint("key", index), generateBytes(index, 256<<10)
		if _, err := f.client.PutObject(f.ctx, bucketName, key, data, client.PutOptions{}); err != nil {
			require.ErrorContains(t, err, "out of space")
			break
		}
		require.Less(t, index, 100)
		f.expected[key] = data
	}
	for index := 0; index < 30; index += 3 {
		key := fmt.Sprint("key", index)
		actual, _, err := f.client.GetObject(f.ctx, bucketName, key)
		require.NoError(t, err)
		require.Equal(t, f.expected[key], actual)
		require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, key))
		delete(f.expected, key)
	}
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.PutObject(f.ctx, bucketName, "later", generateBytes(1, 1<<20), client.PutOptions{})
		assert.NoError(c, err)
	})
	f.restartAndCheckCopies()
}
