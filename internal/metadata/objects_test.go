package metadata

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestObjectLifecycle(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	first, second := f.putObject("key", 1), f.putObject("key", 2)
	require.EqualValues(t, 2, f.getSize("key"))
	require.Equal(t, []string{formatWriteID(first.Blob.Id)}, f.listGarbage(firstNode))

	_, err := putObject(f.ctx, f.west, "key", 3, &metadatapb.Condition{Etag: first.FormatETag()})
	require.ErrorIs(t, err, ErrPreconditionFailed)
	_, err = putObject(f.ctx, f.west, "absent", 3, &metadatapb.Condition{Etag: "*"})
	require.ErrorIs(t, err, ErrNoSuchKey)
	require.Len(t, f.listGarbage(secondNode), 3)

	_, tagErr := f.east.SetVersionTags(f.ctx, testBucket, &metadatapb.SetTags{Key: "key", Tags: []*metadatapb.Pair{{Name: "study", Value: "12"}}})
	require.NoError(t, tagErr)
	tagged, err := f.west.GetObject(f.ctx, testBucket, "key")
	require.NoError(t, err)
	require.Equal(t, "12", tagged.Attributes.Tags[0].Value)

	require.NoError(t, f.west.DeleteObject(f.ctx, testBucket, "key", &metadatapb.Condition{Etag: second.FormatETag()}))
	require.NoError(t, f.west.DeleteObject(f.ctx, testBucket, "key", nil))
	_, err = f.east.GetObject(f.ctx, testBucket, "key")
	require.ErrorIs(t, err, ErrNoSuchKey)

	ticket, object := openObject(f.east, "key", 4)
	object.Blob.Copies[0].Id = second.Blob.Id
	require.Equal(t, rpc.Invalid, rpc.GetCode(f.east.PutObject(f.ctx, ticket, testBucket, object, nil)), "a mutation may link its own copies only")
}

func TestFenceRejectsNewWritesAndKeepsAppliedOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	ticket, object := openObject(f.east, "applied", 1)
	require.NoError(t, f.east.PutObject(f.ctx, ticket, testBucket, object, nil))
	empty, err := f.west.FenceBucket(f.ctx, testBucket)
	require.NoError(t, err)
	require.False(t, empty)
	require.NoError(t, f.east.PutObject(f.ctx, ticket, testBucket, object, nil), "a resend returns the first outcome")

	ticket, object = openObject(f.east, "late", 1)
	require.ErrorIs(t, f.east.PutObject(f.ctx, ticket, testBucket, object, nil), ErrStaleBucket)
	_, err = f.east.GetObject(f.ctx, testBucket, "applied")
	require.ErrorIs(t, err, ErrStaleBucket)
	_, err = f.east.ListObjects(f.ctx, testBucket, ListOptions{Limit: 1})
	require.ErrorIs(t, err, ErrStaleBucket)
	_, err = f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: "stale", Selectors: selectPrefix("")})
	require.ErrorIs(t, err, ErrStaleBucket)
	renewed := &metadatapb.BucketRef{Id: testBucket.Id, Generation: 2}
	require.NoError(t, f.east.PutObject(f.ctx, ticket, renewed, object, nil))

	require.NoError(t, f.east.DeletePrefix(f.ctx, testBucket.Id, ""))
	empty, err = f.west.FenceBucket(f.ctx, renewed)
	require.NoError(t, err)
	require.True(t, empty)
}

func TestCreateOnlyWritersHaveOneWinner(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 2*time.Millisecond)
	const writerCount = 32
	var mutex sync.Mutex
	var winners []int64
	f.runConcurrently(writerCount, func(number int) error {
		client, condition := f.getClient(number), &metadatapb.Condition{MustNotExist: true}
		ticket, object := openObject(client, "key", int64(number))
		defer ticket.Close()
		var err error
		if uploadID := fmt.Sprint(number); number%4 < 2 {
			err = client.PutObject(f.ctx, ticket, testBucket, object, condition)
		} else if err = client.CreateUpload(f.ctx, testBucket, &metadatapb.Upload{Key: "key", Id: uploadID}); err == nil {
			_, err = client.CompleteUpload(f.ctx, ticket, testBucket, uploadID, nil, object, condition)
		}
		if errors.Is(err, ErrPreconditionFailed) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		winners = append(winners, int64(number))
		return err
	})
	require.Equal(t, []int64{f.getSize("key")}, winners)
	require.Len(t, f.listGarbage(firstNode), writerCount-1)
}

func TestWriteOfUnknownOutcomeIsNotCollected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	f.putObject("key", 1)
	// The leader's site and the witness can commit this write, but nobody may confirm it.
	client := map[bool]*Client{true: f.east, false: f.west}[strings.HasPrefix(f.getLeaderName(0), clustertest.East)]
	f.Network.Partition([2]string{clustertest.East, clustertest.West})
	ticket, object := openObject(client, "key", 2)
	// A busy machine may need several attempts to learn the cause. None may succeed.
	for timeout := 4 * time.Second; ; timeout *= 2 {
		err := client.PutObject(f.newContext(timeout), ticket, testBucket, object, nil)
		require.True(t, rpc.IsTransient(err), "error: %v", err)
		if rpc.GetCode(err) == rpc.SiteUnreachable {
			break
		}
		require.Less(t, timeout, clustertest.Timeout, "error: %v", err)
	}
	f.ctx = f.newContext(clustertest.Timeout)
	ticket.Close()
	f.Network.Heal()
	require.NoError(t, client.ReportProgress(f.ctx))

	expected := metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE
	if f.getSize("key") == 2 {
		expected = metadatapb.CopyStatus_COPY_STATUS_REFERENCED
	}
	require.Equal(t, expected, f.classifyCopy(object.Blob))
	require.NotContains(t, f.listGarbage(firstNode), formatWriteID(object.Blob.Id))
}

func TestIsolatedSiteRefusesReadsAndWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	f.putObject("key", 1)
	f.Network.Partition([2]string{clustertest.East, clustertest.West}, [2]string{clustertest.East, clustertest.Witness})
	f.runConcurrently(3, func(number int) (err error) {
		// Until its lease ends, a holder's answers are current, because nothing commits without it. A write fails at any time.
		if number > 0 {
			time.Sleep(consensus.LeaseDuration)
		}
		ctx := f.newContext(2 * time.Second)
		switch number {
		case 0:
			_, err = putObject(ctx, f.east, "new", 1, &metadatapb.Condition{MustNotExist: true})
		case 1:
			_, err = f.east.GetObject(ctx, testBucket, "key")
		default:
			_, err = f.east.ListObjects(ctx, testBucket, ListOptions{Limit: 10})
		}
		if !rpc.IsTransient(err) {
			return fmt.Errorf("request %d: expected a transient error: %w", number, err)
		}
		return nil
	})
	require.EqualValues(t, 1, f.getSize("key"))
}

func TestWritesApplyOnceThroughFailover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 2*time.Millisecond)
	const writerCount, versionCount = 16, 30
	leaderName := f.getLeaderName(0)
	// Each write is conditional on its predecessor, so a second application would be rejected.
	f.runConcurrently(writerCount, func(number int) error {
		condition := &metadatapb.Condition{MustNotExist: true}
		for version := range int64(versionCount) {
			if number == 0 && version == versionCount/3 {
				f.KillNode(leaderName)
			}
			object, err := putObject(f.ctx, f.getClient(number), fmt.Sprint(number), version, condition)
			if err != nil {
				return err
			}
			condition = &metadatapb.Condition{Etag: object.FormatETag()}
		}
		return nil
	})
	require.Len(t, f.listGarbage(firstNode), writerCount*(versionCount-1))

	for _, node := range f.Config.MetadataNodes {
		f.KillNode(node.Name)
	}
	for _, node := range f.Config.MetadataNodes {
		f.RestartNode(node.Name)
	}
	byBucket, byShard, err := f.west.GetUsage(f.ctx)
	require.NoError(t, err)
	require.Equal(t, Usage{ObjectCount: writerCount, ObjectBytes: writerCount * (versionCount - 1)}, byBucket[testBucket.Id])
	require.EqualValues(t, writerCount, byShard[0].ObjectCount+byShard[1].ObjectCount)
}

// listModel returns all entries of a listing over sorted keys, with common prefixes marked.
func listModel(keys []string, options ListOptions) (entries []string) {
	for _, key := range keys {
		rest, matches := strings.CutPrefix(key, options.Prefix)
		name, kind := key, "object"
		if before, _, found := strings.Cut(rest, options.Delimiter); found && options.Delimiter != "" {
			name, kind = options.Prefix+before+options.Delimiter, "prefix"
		}
		if matches && name > options.StartAfter {
			entries = append(entries, name+"|"+kind)
		}
	}
	return slices.Compact(entries)
}

func TestListingsEqualSortedModel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4, 0)
	random := rand.New(rand.NewPCG(10, 10))
	generateName := func(maxLength int) (name string) {
		for range random.IntN(maxLength + 1) {
			name += []string{"a", "b", "/", "/", "-", "\x00", "\xff", "é"}[random.IntN(8)]
		}
		return name
	}
	var keys []string
	for range 300 {
		keys = append(keys, generateName(4)+"z"[:random.IntN(2)]+generateName(1))
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)[1:]
	f.putObjects(append(formatKeys("a/deleted-%d", 50), keys...), 1)
	require.NoError(t, f.east.DeletePrefix(f.ctx, testBucket.Id, "a/deleted-"))

	for round := range 80 {
		options := ListOptions{
			Prefix: generateName(round % 3), Delimiter: []string{"", "/", "/", "a/", "\xff"}[random.IntN(5)],
			StartAfter: generateName(random.IntN(2) * 3), Limit: []int{1, 2, 3, 1000}[round%4],
		}
		remaining := listModel(keys, options)
		for page := 0; ; page++ {
			listing, err := f.getClient(page).ListObjects(f.ctx, testBucket, options)
			require.NoError(t, err)
			var actual []string
			for _, object := range listing.Objects {
				actual = append(actual, object.Key+"|object")
			}
			for _, prefix := range listing.CommonPrefixes {
				actual = append(actual, prefix+"|prefix")
			}
			count := min(options.Limit, len(remaining))
			isPrefix := func(entry string) int { return strings.Count(entry, "|prefix") }
			expected := slices.SortedStableFunc(slices.Values(remaining[:count]), func(first, second string) int { return isPrefix(first) - isPrefix(second) })
			require.Equal(t, expected, actual, "options %#v", options)
			remaining = remaining[count:]
			require.Equal(t, len(remaining) > 0, listing.Truncated, "options %#v", options)
			if !listing.Truncated {
				break
			}
			options.StartAfter = listing.NextStartAfter
		}
	}
}

func TestListingRefillsSkewedShards(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4, 0)
	keys := slices.DeleteFunc(formatKeys("a/%05d", 2000), func(key string) bool { return f.east.ComputeShard(testBucket.Id, key) != 1 })
	keys = append(keys, formatKeys("b/%05d", 700)...)
	f.putObjects(keys, 1)
	listing, err := f.west.ListObjects(f.ctx, testBucket, ListOptions{Limit: 1000})
	require.NoError(t, err)
	require.True(t, listing.Truncated)
	var actual []string
	for _, object := range listing.Objects {
		actual = append(actual, object.Key)
	}
	require.Equal(t, keys[:1000], actual)
}
