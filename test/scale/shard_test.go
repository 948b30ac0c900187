package scale

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// writeRate is one of 16 shards' share of 15,000 writes a second, rounded up.
	writeRate     = 1000
	phaseDuration = 10 * time.Second
)

var errFirstPage = errors.New("the first page has arrived")

type fixture struct {
	*testing.B
	cluster *nodetest.Cluster
	records *metadata.Client
	// newKeyCount numbers the keys beyond the loaded ones.
	newKeyCount atomic.Int64
	releases    sync.WaitGroup
}

// BenchmarkShard times the metadata client against five replicas in this process, 20 ms apart.
// The records name storage nodes that do not exist, so maintenance is off and the benchmark drains the deletion queue.
func BenchmarkShard(b *testing.B) {
	for b.Loop() {
		f := startFixture(b)
		f.measureForPhase("PUT", writeRate, f.putRecord)
		f.measureForPhase("PUT at 4 times the rate", 4*writeRate, f.putRecord)
		f.measureForPhase("GET", writeRate, f.getRecord)
		f.measureForPhase("LIST of 1,000 keys", 20, f.listRecords)
		f.measureForPhase("pin and first page", 4, f.startSnapshot)
		f.releases.Wait()
		f.measureCopyScan()
		f.measureDeletionQueue()
		f.measureRestart("restart", false)
		f.measureRestart("rebuild", true)
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		printResult("live heap", "%d MB a replica", memory.HeapAlloc/5e6)
	}
}

func startFixture(b *testing.B) *fixture {
	database := openLoadedDatabase(b)
	defer database.Close()
	measureHash(b, database)
	c := nodetest.New(b, nodetest.Options{ShardCount: 1, RoundTrip: 20 * time.Millisecond, Configure: func(config *node.Config) {
		config.Maintenance.Disabled, config.MetadataCacheBytes = true, *cacheBytes
		if slices.Contains(config.Roles, clusterpb.Role_ROLE_METADATA) {
			require.NoError(b, database.Checkpoint(filepath.Join(config.DataDirectory, "consensus", "group-1", "state")))
		}
	}})
	return &fixture{B: b, cluster: c, records: c.GetGateway("east").Objects.Metadata}
}

// measureHash does the work of a state hash, without its pauses.
func measureHash(b *testing.B, database *pebble.DB) {
	iterator, err := database.NewIter(nil)
	require.NoError(b, err)
	hash, byteCount, startTime := sha256.New(), 0, time.Now()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		hash.Write(iterator.Key())
		hash.Write(iterator.Value())
		byteCount += len(iterator.Key()) + len(iterator.Value())
	}
	require.NoError(b, iterator.Close())
	printResult("scan and hash", "%v for %d MB", time.Since(startTime).Round(time.Millisecond), byteCount/1e6)
}

// measureLatency runs operation in an open loop until ctx ends, and times each from its scheduled start.
func (f *fixture) measureLatency(ctx context.Context, name string, rate int, operation func(context.Context) error) {
	var operations sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	for next := time.Now(); ctx.Err() == nil; next = next.Add(time.Second / time.Duration(rate)) {
		time.Sleep(time.Until(next))
		scheduled := next
		operations.Go(func() {
			assert.NoError(f, operation(f.Context()), name)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(scheduled).Round(10*time.Microsecond))
		})
	}
	operations.Wait()
	slices.Sort(latencies)
	count := len(latencies)
	printResult(name, "%d at %d/s: p50 %v, p99 %v, max %v", count, rate, latencies[count/2], latencies[count*99/100], latencies[count-1])
}

func (f *fixture) measureForPhase(name string, rate int, operation func(context.Context) error) {
	ctx, cancel := context.WithTimeout(f.Context(), phaseDuration)
	defer cancel()
	f.measureLatency(ctx, name, rate, operation)
}

func chooseBucket() *metadatapb.BucketRef { return makeBucket(rand.N(loaderCount)) }

func chooseLoadedKey() string { return formatKey(rand.N(*recordCount / loaderCount)) }

// putRecord overwrites a random loaded key one time in five.
func (f *fixture) putRecord(ctx context.Context) error {
	key := chooseLoadedKey()
	if rand.N(5) > 0 {
		key = formatKey(*recordCount/loaderCount + int(f.newKeyCount.Add(1)))
	}
	return f.putKey(ctx, chooseBucket(), key)
}

func (f *fixture) putKey(ctx context.Context, bucket *metadatapb.BucketRef, key string) error {
	ticket := f.records.OpenTicket(0)
	defer ticket.Close()
	return f.records.PutObject(ctx, ticket, bucket, makeObject(key, ticket.ID), nil)
}

func (f *fixture) getRecord(ctx context.Context) error {
	key := chooseLoadedKey()
	object, err := f.records.GetVersion(ctx, chooseBucket(), key, "")
	if err == nil && string(object.Md5) != string(makeObject(key, object.Blob.Id).Md5) {
		return fmt.Errorf("key %q has the wrong record", key)
	}
	return err
}

func (f *fixture) listRecords(ctx context.Context) error {
	startAfter := formatKey(rand.N(*recordCount/loaderCount/projectCount)*projectCount + rand.N(projectCount/2))
	listing, err := f.records.ListObjects(ctx, chooseBucket(), metadata.ListOptions{StartAfter: startAfter, Limit: 1000})
	if err == nil && len(listing.Objects) != 1000 {
		return fmt.Errorf("listing after %q has %d keys, expected 1000", startAfter, len(listing.Objects))
	}
	return err
}

func (f *fixture) startSnapshot(ctx context.Context) error {
	selector := &metadatapb.Selector{Bucket: chooseBucket(), Prefix: fmt.Sprintf("project-%02d/", rand.N(projectCount))}
	snapshot, err := f.records.PinSnapshot(ctx, metadata.SnapshotRequest{ID: fmt.Sprint(rand.Uint64()), Selectors: []*metadatapb.Selector{selector}})
	if err != nil {
		return err
	}
	f.releases.Go(func() {
		time.Sleep(time.Second)
		assert.NoError(f, f.records.ReleaseSnapshot(ctx, snapshot.ID))
	})
	if err := f.records.ScanSnapshot(ctx, snapshot, 0, nil, func(metadata.SnapshotPage) error { return errFirstPage }); !errors.Is(err, errFirstPage) {
		return fmt.Errorf("the snapshot has no first page: %w", err)
	}
	return nil
}

// measureCopyScan reads the copy index of one node, as its reconciliation or its repair does.
func (f *fixture) measureCopyScan() {
	rowCount, startTime := 0, time.Now()
	require.NoError(f, f.records.ScanCopies(f.Context(), 0, rpc.NodeID(storageNodes[0]), nil, func(page []*metadatapb.BlobRecord) error {
		rowCount += len(page)
		return nil
	}))
	printResult("copies of one node", "%d in %v", rowCount, time.Since(startTime).Round(time.Millisecond))
}

// measureDeletionQueue times the scan of an empty queue after more and more entries have passed through it.
func (f *fixture) measureDeletionQueue() {
	var nodes []rpc.NodeID
	for _, id := range storageNodes {
		nodes = append(nodes, rpc.NodeID(id))
	}
	drainQueue := func() (copyCount int, duration time.Duration) {
		startTime := time.Now()
		require.NoError(f, f.records.ScanGarbage(f.Context(), 0, nodes, func(page []*blobpb.Copy) error {
			copyCount += len(page)
			return f.records.AcknowledgeGarbage(f.Context(), 0, page)
		}))
		return copyCount, time.Since(startTime).Round(time.Millisecond)
	}
	for project := range 6 {
		require.NoError(f, f.records.DeletePrefix(f.Context(), firstBucketID, fmt.Sprintf("project-%02d/", projectCount-1-project)))
		copyCount, drainDuration := drainQueue()
		_, scanDuration := drainQueue()
		printResult("deletion queue", "%d copies drained in %v, then scanned in %v", copyCount, drainDuration, scanDuration)
	}
}

func (f *fixture) inspectReplica(name string) *clusterpb.ReplicaReport {
	id := rpc.ComputeNodeID(name)
	return f.cluster.GetGateway("east").Member.InspectHosts(f.Context(), []rpc.NodeID{id}, nil)[id].FindReplica(uint32(cluster.GetShardGroup(0)))
}

// measureRestart times a follower's return under writes, from its own disk or from an empty one.
func (f *fixture) measureRestart(name string, emptiesDisk bool) {
	rebuiltNode := "west-metadata-2"
	if rpc.NodeID(f.inspectReplica(rebuiltNode).Leader) == rpc.ComputeNodeID(rebuiltNode) {
		rebuiltNode = "west-metadata-1"
	}
	f.cluster.StopNode(rebuiltNode)
	if emptiesDisk {
		require.NoError(f, os.RemoveAll(f.cluster.GetConfig(rebuiltNode).DataDirectory))
	}
	term := f.inspectReplica("east-metadata-1").GetTerm()
	ctx, stopWrites := context.WithCancel(f.Context())
	var writes sync.WaitGroup
	writes.Go(func() { f.measureLatency(ctx, "PUT during the "+name, writeRate, f.putRecord) })
	startTime := time.Now()
	f.cluster.StartNode(rebuiltNode)
	for isCurrent := false; !isCurrent; time.Sleep(50 * time.Millisecond) {
		appliedIndex := f.inspectReplica("east-metadata-1").GetAppliedIndex()
		time.Sleep(100 * time.Millisecond)
		report := f.inspectReplica(rebuiltNode)
		isCurrent = report != nil && !report.Recovering && !report.NeedsSnapshot && report.AppliedIndex >= appliedIndex
	}
	printResult(name, "%v, %d elections", time.Since(startTime).Round(10*time.Millisecond), f.inspectReplica("east-metadata-1").GetTerm()-term)
	stopWrites()
	writes.Wait()
}
