package metadata

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/internal/wait"
)

func nameKeys(keys ...string) (named []*metadatapb.NamedKey) {
	for _, key := range keys {
		named = append(named, &metadatapb.NamedKey{Bucket: testBucket, Key: key})
	}
	return named
}

func (f *fixture) waitForGarbageCount(expected int) {
	for len(f.listGarbage(firstNode)) < expected {
		require.NoError(f.t, wait.Sleep(f.ctx, 10*time.Millisecond))
	}
	require.Len(f.t, f.listGarbage(firstNode), expected)
}

func TestSnapshotRetainsMatchingVersionsOnly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	keys := []string{"in/", "in/a.vcf", "in/b.bam", "in/deep/c.vcf", "named", "asset", "other"}
	f.putObjects(keys, 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{
		ID:        "snapshot",
		Selectors: append(selectPrefix("none/"), &metadatapb.Selector{Bucket: testBucket, Prefix: "in/", Glob: "in/**/*.vcf"}),
		Keys:      append(nameKeys("named", "missing", "in/a.vcf"), &metadatapb.NamedKey{Bucket: testBucket, Key: "asset", LookupOnly: true}),
	})
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, snapshot.SelectorMatched)

	f.putObjects(append(keys, "missing", "in/new.vcf"), 2)
	require.NoError(t, f.west.DeleteObject(f.ctx, testBucket, "in/a.vcf", nil))
	require.Equal(t, map[string]int64{"in/a.vcf": 1, "in/deep/c.vcf": 1, "named": 1, "missing": -1}, f.scanSizes(snapshot))
	require.Len(t, f.listGarbage(firstNode), 4, "three unmatched versions and the second in/a.vcf")

	pinned, err := f.west.GetPinnedObjects(f.ctx, snapshot, nameKeys("asset", "in/new.vcf"))
	require.NoError(t, err)
	require.EqualValues(t, 1, pinned[0].Object.Blob.Size)
	require.Nil(t, pinned[1].Object)
	_, err = f.west.GetPinnedObjects(f.ctx, snapshot, nameKeys("other"))
	require.Equal(t, rpc.Invalid, rpc.GetCode(err))

	listed, err := f.west.ListSnapshots(f.ctx)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	for range 2 {
		require.NoError(t, f.west.ReleaseSnapshot(f.ctx, snapshot.ID))
	}
	f.waitForGarbageCount(8)
	// GetPinnedObjects may ask a replica that has not applied the release yet.
	_, err = f.west.LocatePinnedObject(f.ctx, snapshot.ID, nameKeys("named")[0])
	require.ErrorIs(t, err, ErrNoSuchSnapshot)

	for _, glob := range []string{"[", "{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}{a,b}"} {
		_, err = f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: "invalid", Selectors: []*metadatapb.Selector{{Bucket: testBucket, Glob: glob}}})
		require.Equal(t, rpc.Invalid, rpc.GetCode(err))
	}
}

func TestSnapshotOfLongKeyList(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	keys := formatKeys("key-%05d", 10*maxPinKeysPerEntry)
	stored := keys[:3*maxPinKeysPerEntry]
	f.putObjects(stored, 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: "snapshot", Keys: nameKeys(keys...)})
	require.NoError(t, err)
	require.NoError(t, f.west.DeletePrefix(f.ctx, testBucket.Id, ""))
	sizes := f.scanSizes(snapshot)
	require.Len(t, sizes, len(keys))
	for number, key := range keys {
		require.Equal(t, number < len(stored), sizes[key] == 1, key)
	}
	require.Empty(t, f.listGarbage(firstNode))
	require.NoError(t, f.west.ReleaseSnapshot(f.ctx, snapshot.ID))
	f.waitForGarbageCount(len(stored))
}

// Each writer sweeps its keys in order, over all shards. At any one instant the sizes
// along a sweep never rise, and fall by at most one.
func TestOverlappingSnapshotsAreInstantsAndStarveNoWriter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4, 4*time.Millisecond)
	const writerCount, submitterCount, keyCount, sweepCount = 8, 6, 6, 6
	formatKey := func(writer, position int) string { return fmt.Sprintf("hot/%d/%d", writer, position) }
	var finishedCount atomic.Int32
	snapshots := make([][]*Snapshot, submitterCount)
	f.runConcurrently(writerCount+submitterCount, func(number int) error {
		if submitter := number - writerCount; submitter >= 0 {
			for round := 0; finishedCount.Load() < writerCount; round++ {
				snapshot, err := f.getClient(number).PinSnapshot(f.ctx, SnapshotRequest{ID: fmt.Sprint(number, "-", round), Selectors: selectPrefix("hot/")})
				if err != nil {
					return err
				}
				snapshots[submitter] = append(snapshots[submitter], snapshot)
			}
			return nil
		}
		defer finishedCount.Add(1)
		for step := range keyCount * sweepCount {
			if _, err := putObject(f.ctx, f.getClient(number), formatKey(number, step%keyCount), int64(1+step/keyCount), nil); err != nil {
				return err
			}
		}
		return nil
	})
	for _, submitted := range snapshots {
		require.NotEmpty(t, submitted)
		for _, snapshot := range submitted {
			sizes := f.scanSizes(snapshot)
			for writer := range writerCount {
				for position := 1; position < keyCount; position++ {
					size := sizes[formatKey(writer, position)]
					require.LessOrEqual(t, size, sizes[formatKey(writer, position-1)], "snapshot %s", snapshot.ID)
					require.GreaterOrEqual(t, size, sizes[formatKey(writer, 0)]-1, "snapshot %s", snapshot.ID)
				}
			}
		}
	}
}

func TestAbandonedHoldExpires(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	_, err := f.east.beginHold(f.ctx, 0, shared, new(atomic.Bool), &metadatapb.BeginHold{SnapshotId: "abandoned", Attempt: 1, TimeoutMs: 200, Selectors: selectPrefix("")})
	require.NoError(t, err)
	f.putObject("key", 1)
	require.ErrorIs(t, f.east.endHolds(f.ctx, "abandoned", 1, direct), errHoldLapsed)
}

func TestBarrierRepeatsAfterLapse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	// An older hold with a deferred write keeps the barrier queued until the test has seen its second attempt.
	_, err := f.east.beginHold(f.ctx, 0, shared, new(atomic.Bool), &metadatapb.BeginHold{SnapshotId: "older", Attempt: 1, TimeoutMs: math.MaxUint32, Selectors: selectPrefix("")})
	require.NoError(t, err)
	ticket, object := openObject(f.east, "key", 1)
	putContext, cancelPut := context.WithCancel(f.ctx)
	defer cancelPut()
	putResult := make(chan error, 1)
	go func() { putResult <- f.east.PutObject(putContext, ticket, testBucket, object, nil) }()
	f.waitUntil("the write is deferred", func() bool {
		server, _ := f.servers.Load(f.getLeaderName(0))
		isWaiting := false
		query := &metadatapb.Query{Operation: &metadatapb.Query_WaitForMutation{WaitForMutation: ticket.ID}}
		return server.(*Server).replicas[0].Load().group.View(f.ctx, 0, func(database *pebble.DB) error {
			answer, _, err := shard.NewMachine(0).RunQuery(t.Context(), database, query)
			isWaiting = answer.GetWaiting()
			return err
		}) == nil && isWaiting
	})
	cancelPut()
	err = <-putResult
	require.True(t, rpc.IsTransient(err), "error: %v", err)

	var snapshot *Snapshot
	var barrier errgroup.Group
	barrier.Go(func() (err error) {
		snapshot, err = f.west.PinSnapshot(f.ctx, SnapshotRequest{ID: "younger", Selectors: selectPrefix("")})
		return err
	})
	f.waitUntil("the barrier has been repeated", func() bool {
		pins, err := collectShard(f.ctx, f.west, 0, newTableQuery(metadatapb.Table_TABLE_PINS), (*metadatapb.Answer).GetPins)
		return err == nil && slices.ContainsFunc(pins, func(pin *metadatapb.Pin) bool { return pin.SnapshotId == "younger" && pin.Attempt > 1 })
	})
	require.NoError(t, f.east.endHolds(f.ctx, "older", 1, direct))
	require.NoError(t, barrier.Wait())
	require.Equal(t, map[string]int64{"key": 1}, f.scanSizes(snapshot))
	require.NoError(t, f.east.PutObject(f.ctx, ticket, testBucket, object, nil))
	require.Empty(t, f.listGarbage(firstNode))
}

func TestSnapshotGivesEachKeyItsFirstPosition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	f.putObjects([]string{"in/a", "in/b", "in/c.x", "in/.d.x", "in/slash/", "hid/.e", "hid/.f", "hid/g", "z"}, 1)
	f.putObject("in/marker/", 0)
	rules := &metadatapb.MatchRules{}
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{
		ID: "snapshot",
		Selectors: []*metadatapb.Selector{
			{Bucket: testBucket, Prefix: "in/", Glob: "in/*.x", Position: 1, Rules: rules},
			{Bucket: testBucket, Prefix: "in/", Position: 3, Rules: rules},
			{Bucket: testBucket, Prefix: "hid/", Glob: "hid/*", Position: 4, Rules: rules},
		},
		Keys: []*metadatapb.NamedKey{
			{Bucket: testBucket, Key: "in/b", LookupOnly: true},
			{Bucket: testBucket, Key: "z"},
			{Bucket: testBucket, Key: "in/b", Position: 2},
			{Bucket: testBucket, Key: "z", Position: 5},
			{Bucket: testBucket, Key: "in/a", Position: 6},
			{Bucket: testBucket, Key: "hid/.f", Position: 300},
		},
	})
	require.NoError(t, err)
	positions, hiddenCount := map[string]uint32{}, int64(0)
	for shardID := range f.west.GetShardCount() {
		require.NoError(t, f.west.ScanSnapshot(f.ctx, snapshot, shardID, nil, func(page SnapshotPage) error {
			hiddenCount += page.HiddenCount
			for _, pinned := range page.Objects {
				positions[strings.Clone(pinned.Key)] = pinned.Position
			}
			return nil
		}))
	}
	require.Equal(t, map[string]uint32{
		"z": 0, "in/c.x": 1, "in/b": 2, "in/a": 3, "in/.d.x": 3, "in/slash/": 3, "hid/g": 4, "hid/.f": 300,
	}, positions)
	require.EqualValues(t, 1, hiddenCount, "hid/.e")
}

func TestKnownBugSnapshotPinsTheSidecarOfAnAbsentInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	keys := []string{"in/a.bam.bai", "in/a.bam", "in/other"}
	f.putObjects(keys, 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{
		ID:           "snapshot",
		Selectors:    []*metadatapb.Selector{{Bucket: testBucket, Prefix: "in/", Glob: "in/*.bai", Rules: &metadatapb.MatchRules{}}},
		SidecarRules: []*metadatapb.SuffixRule{{OldSuffix: ".bai"}},
	})
	require.NoError(t, err)
	f.putObjects(keys, 2)
	var violation error
	if pinned, err := f.west.GetPinnedObjects(f.ctx, snapshot, nameKeys("in/other")); err == nil && pinned[0].Object.GetBlob().GetSize() == 1 {
		violation = errors.New("the snapshot retains in/other, although in/other.bai does not exist")
	}
	testenv.ExpectBug(t, "N460", violation)
}

func TestSnapshotRetainsOnlyTheSidecarsOfMatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	keys := []string{"in/s_R1", "in/s_R2", "in/t_R2", "in/other"}
	f.putObjects(keys, 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{
		ID:           "snapshot",
		Selectors:    []*metadatapb.Selector{{Bucket: testBucket, Prefix: "in/s_R1", Glob: "in/s_R1*", Rules: &metadatapb.MatchRules{}}},
		SidecarRules: []*metadatapb.SuffixRule{{OldSuffix: "_R1", NewSuffix: "_R2"}},
	})
	require.NoError(t, err)
	f.putObjects(keys, 2)
	f.waitForGarbageCount(2)
	require.Equal(t, map[string]int64{"in/s_R1": 1}, f.scanSizes(snapshot))
	pinned, err := f.west.GetPinnedObjects(f.ctx, snapshot, nameKeys("in/s_R2"))
	require.NoError(t, err)
	require.EqualValues(t, 1, pinned[0].Object.Blob.Size)
	_, err = f.west.GetPinnedObjects(f.ctx, snapshot, nameKeys("in/t_R2"))
	require.Equal(t, rpc.Invalid, rpc.GetCode(err))
}

func TestSnapshotOfKeysInBlocksRetainsExactlyThose(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	keys := nameKeys(formatKeys("key-%05d", 40*maxPinKeysPerEntry)...)
	for _, key := range keys {
		key.LookupOnly = true
	}
	named := []string{keys[20_000].Key, keys[0].Key, keys[len(keys)-1].Key, keys[777].Key}
	others := []string{"key-0", keys[777].Key + "x", "key-2000", "later"}
	f.putObjects(slices.Concat(named, others), 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: "snapshot", Keys: keys, Selectors: selectPrefix("later")})
	require.NoError(t, err)
	f.putObjects(slices.Concat(named[:3], others, []string{keys[5].Key}), 2)
	f.waitForGarbageCount(len(others) - 1)

	require.Equal(t, map[string]int64{"later": 1}, f.scanSizes(snapshot))
	pinned, err := f.west.GetPinnedObjects(f.ctx, snapshot, append(nameKeys(named...), keys...))
	require.NoError(t, err)
	for _, entry := range pinned {
		require.Equal(t, slices.Contains(named, entry.Key), entry.Object != nil, entry.Key)
		require.LessOrEqual(t, entry.Object.GetBlob().GetSize(), int64(1), entry.Key)
	}
	for _, key := range others[:3] {
		_, err = f.west.GetPinnedObjects(f.ctx, snapshot, nameKeys(key))
		require.Equal(t, rpc.Invalid, rpc.GetCode(err), key)
	}
	require.NoError(t, f.west.ReleaseSnapshot(f.ctx, snapshot.ID))
	f.waitForGarbageCount(len(others) + 3)
}

func TestHiddenCountIncludesKeysThatChangeAfterThePin(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	f.putObjects([]string{"in/.overwritten", "in/.unchanged", "in/visible", "in/z/unselected"}, 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{
		ID: "snapshot", Selectors: []*metadatapb.Selector{{Bucket: testBucket, Prefix: "in/", Glob: "in/*", Rules: &metadatapb.MatchRules{}}},
	})
	require.NoError(t, err)
	f.putObjects([]string{"in/.overwritten", "in/.new"}, 2)
	f.putObject("in/z/unselected", 2)
	// The cleanup that releases the unselected version has also examined the hidden one.
	f.waitForGarbageCount(1)
	var hiddenCount int64
	require.NoError(t, f.west.ScanSnapshot(f.ctx, snapshot, 0, nil, func(page SnapshotPage) error {
		hiddenCount += page.HiddenCount
		return nil
	}))
	require.EqualValues(t, 2, hiddenCount)
}
