package maintenance_test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	bucketName      = "samples"
	recoveryTimeout = time.Minute
	pollInterval    = 100 * time.Millisecond
	largeSize       = 3<<20 + 17
)

// clusterSlots bounds the clusters, of about a dozen nodes each, that share the process.
var clusterSlots = make(chan struct{}, 8)

func TestMain(m *testing.M) {
	sandbox.RunChildIfRequested()
	os.Exit(m.Run())
}

// fixture is a cluster with one bucket, and the contents that the bucket must have.
type fixture struct {
	*nodetest.Cluster
	t       testing.TB
	ctx     context.Context
	client  *client.Client
	objects *object.Service
	bucket  *clusterpb.Bucket
	// expected maps each key to its bytes.
	expected map[string][]byte
}

func newFixture(t testing.TB, options nodetest.Options, config maintenance.Config) *fixture {
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
		clusterSlots <- struct{}{}
		t.Cleanup(func() { <-clusterSlots })
	}
	configure := options.Configure
	options.Configure = func(nodeConfig *node.Config) {
		if nodeConfig.Maintenance = config; configure != nil {
			configure(nodeConfig)
		}
	}
	f := &fixture{Cluster: nodetest.New(t, options), t: t, ctx: t.Context(), expected: map[string][]byte{}}
	f.client, f.objects = f.newClient(f.EastURL), f.GetGateway("east").Objects
	require.NoError(t, f.client.CreateBucket(f.ctx, bucketName))
	f.bucket = f.objects.Member.GetMap().GetBucket(bucketName)
	return f
}

func (f *fixture) newClient(endpoint string) *client.Client {
	created, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: f.AccessKey, SecretKey: f.SecretKey, RetryTimeout: 5 * time.Second})
	require.NoError(f.t, err)
	f.t.Cleanup(created.Close)
	return created
}

// runWithoutHedges leaves one of each site's two storage nodes running during write, so no write gets a surplus copy.
func (f *fixture) runWithoutHedges(write func()) {
	spareNodes := []string{"east-storage-2", "west-storage-2"}
	for _, name := range spareNodes {
		f.StopNode(name)
	}
	write()
	for _, name := range spareNodes {
		f.StartNode(name)
	}
	f.WaitReady()
}

func generateBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(size), byte(size >> 8)}).Read(data)
	return data
}

func (f *fixture) putObject(key string, data []byte) {
	_, err := f.client.PutObject(f.ctx, bucketName, key, data, client.PutOptions{})
	require.NoError(f.t, err)
	f.expected[key] = data
}

// putObjects stores count objects. One is empty, every twentieth is large and the others are small.
func (f *fixture) putObjects(prefix string, count int) {
	var group errgroup.Group
	group.SetLimit(16)
	for index := range count {
		key, size := fmt.Sprintf("%s%d", prefix, index), index*100
		if index%20 == 1 {
			size = largeSize
		}
		data := generateBytes(len(f.expected)+index, size)
		f.expected[key] = data
		group.Go(func() error {
			_, err := f.client.PutObject(f.ctx, bucketName, key, data, client.PutOptions{})
			return err
		})
	}
	require.NoError(f.t, group.Wait())
}

func (f *fixture) deleteAllObjects() {
	for key := range f.expected {
		require.NoError(f.t, f.client.DeleteObject(f.ctx, bucketName, key))
	}
	clear(f.expected)
}

func (f *fixture) getBlob(key string) *blobpb.Blob {
	record, err := f.objects.GetObject(f.ctx, f.bucket, key)
	require.NoError(f.t, err)
	return record.Blob
}

func (f *fixture) getNodeName(stored *blobpb.Copy) string {
	return f.objects.Member.GetMap().GetNode(rpc.NodeID(stored.Node)).Name
}

// storeUncommitted does the first half of a PUT: it stores a copy in each site under an open ticket of writer.
func (f *fixture) storeUncommitted(writer *metadata.Client, key string, data []byte) (*metadata.Ticket, *metadatapb.Object) {
	ticket := writer.OpenTicket(writer.ComputeShard(f.bucket.Id, key))
	stored := &blobpb.Blob{Id: ticket.ID, Size: int64(len(data)), Checksum: checksum.Compute(data)}
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		require.NoError(f.t, f.GetNode(name).Store.Put(ticket.ID, data, stored.Checksum, nil))
		stored.Copies = append(stored.Copies, &blobpb.Copy{Node: uint32(rpc.ComputeNodeID(name)), Id: ticket.ID})
	}
	return ticket, &metadatapb.Object{Key: key, Blob: stored, Md5: make([]byte, 16)}
}

func (f *fixture) collectGarbage() *api.CollectionReport {
	report, err := f.client.CollectGarbage(f.ctx)
	require.NoError(f.t, err)
	return report
}

func (f *fixture) runFsck(verify bool) (problems []api.FsckProblem, err error) {
	_, err = f.client.CheckCopies(f.ctx, verify, func(problem *api.FsckProblem) error {
		problems = append(problems, *problem)
		return nil
	})
	return problems, err
}

func (f *fixture) waitUntil(condition func(c *assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, condition, recoveryTimeout, pollInterval)
}

// checkCopies reads each copy of each expected object from its own node's store, which reports nothing
// to the node unless the bytes are corrupt. It compares the bytes and the number of copies in each site.
func (f *fixture) checkCopies(t require.TestingT, expectedCounts map[string]int) {
	for key, data := range f.expected {
		record, err := f.objects.GetObject(f.ctx, f.bucket, key)
		require.NoError(t, err)
		if len(record.Blob.Copies) == 0 && len(data) == 0 {
			continue
		}
		counts := map[string]int{}
		for _, stored := range record.Blob.Copies {
			holder := f.GetNode(f.getNodeName(stored))
			require.NotNil(t, holder, "%s has a copy on the stopped node %s", key, f.getNodeName(stored))
			actual, err := holder.Store.ReadSmall(stored.Id, nil)
			if rpc.GetCode(err) == rpc.Invalid {
				file, openErr := holder.Store.OpenFile(f.ctx, stored.Id)
				require.NoError(t, openErr)
				actual, err = os.ReadFile(file.Path)
				require.NoError(t, file.Close())
			}
			require.NoError(t, err, key)
			require.True(t, string(data) == string(actual), "%s has other bytes on %s", key, f.getNodeName(stored))
			counts[f.objects.Member.GetMap().GetNode(rpc.NodeID(stored.Node)).Site]++
		}
		require.Equal(t, expectedCounts, counts, key)
	}
}

var oneCopyPerSite = map[string]int{"east": 1, "west": 1}

func (f *fixture) waitForCopies(expectedCounts map[string]int) {
	f.t.Helper()
	f.waitUntil(func(c *assert.CollectT) { f.checkCopies(c, expectedCounts) })
}

func (f *fixture) listStorageNodes() (names []string) {
	for _, storage := range f.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		names = append(names, storage.Name)
	}
	return names
}

// waitForFirstScrub returns once no scrub can find the damage that the test then causes. A pass saves its cursor at its end.
func (f *fixture) waitForFirstScrub() {
	f.waitUntil(func(c *assert.CollectT) {
		for _, name := range f.listStorageNodes() {
			assert.FileExists(c, filepath.Join(f.GetConfig(name).DataDirectory, "scrub-cursor"))
		}
	})
}

// restartAndCheckCopies collects garbage, restarts the storage nodes and checks every copy.
func (f *fixture) restartAndCheckCopies() {
	f.collectGarbage()
	for _, name := range f.listStorageNodes() {
		f.StopNode(name)
		f.StartNode(name)
	}
	f.WaitReady()
	f.checkCopies(f.t, oneCopyPerSite)
}

func (f *fixture) countStoredCopies() (count uint64) {
	for _, name := range f.listStorageNodes() {
		if running := f.GetNode(name); running != nil {
			count += running.Store.GetUsage().CopyCount
		}
	}
	return count
}

func (f *fixture) getBlobDirectory(name string) string {
	return filepath.Join(f.GetConfig(name).DataDirectory, "blobs")
}

// listBlobFiles returns the sizes by path of the files that hold a node's bytes. Files may vanish meanwhile.
func (f *fixture) listBlobFiles(name string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(f.getBlobDirectory(name), func(path string, entry fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); err == nil && (extension == ".data" || extension == ".segment") {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

func (f *fixture) flipBit(path string, offset int64) {
	require.NoError(f.t, os.Chmod(path, 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(f.t, err)
	defer file.Close()
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	require.NoError(f.t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 0x10}, offset)
	require.NoError(f.t, err)
}

// corruptLargeCopy flips a bit of a copy that is one file.
func (f *fixture) corruptLargeCopy(stored *blobpb.Copy, offset int64) {
	file, err := f.GetNode(f.getNodeName(stored)).Store.OpenFile(f.ctx, stored.Id)
	require.NoError(f.t, err)
	defer file.Close()
	f.flipBit(file.Path, offset)
}

func (f *fixture) cutLink(first, second string) {
	f.Links.SetCuts(link.Direction{From: first, To: second}, link.Direction{From: second, To: first})
}

func (f *fixture) hasIncomingFile(name string) bool {
	entries, _ := os.ReadDir(filepath.Join(f.getBlobDirectory(name), "incoming"))
	return len(entries) > 0
}
