package blob

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

const memoryDirectory = "/node/blobs"

// manualTuning has small files and no background work.
var manualTuning = tuning{
	segmentSize:         64 << 10,
	checkpointBytes:     chunkSize,
	maintenanceInterval: time.Hour,
	stallTimeout:        time.Minute,
	leaseTimeout:        time.Minute,
}

func makeBackgroundTuning() tuning {
	result := manualTuning
	result.maintenanceInterval = 2 * time.Millisecond
	return result
}

func openTestStore(t testing.TB, config Config, tuning tuning) *Store {
	t.Helper()
	config.Logger = slog.New(slog.DiscardHandler)
	if config.Directory == "" {
		config.Directory = memoryDirectory
	}
	store, err := openTunedStore(config, tuning)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func makeID(sequence int) *blobpb.WriteID {
	return &blobpb.WriteID{Shard: 1, Writer: 0xfeed, Sequence: uint64(sequence)}
}

func makeIDs(sequences ...int) []*blobpb.WriteID {
	ids := make([]*blobpb.WriteID, len(sequences))
	for i, sequence := range sequences {
		ids[i] = makeID(sequence)
	}
	return ids
}

func makeData(seed, size int) []byte {
	var state [32]byte
	littleEndian.PutUint64(state[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(state).Read(data)
	return data
}

func storeData(store *Store, sequence int, data []byte) error {
	return store.storeStream(makeID(sequence), bytes.NewReader(data), int64(len(data)), checksum.Compute(data), nil)
}

func loadData(store *Store, sequence int) ([]byte, error) {
	o, err := store.open(makeKey(makeID(sequence)))
	if err != nil {
		return nil, err
	}
	defer o.release()
	if o.large == nil {
		return o.data, nil
	}
	data := make([]byte, 0, o.size)
	return data[:o.size], o.large.forEachChunk(context.Background(), 0, o.size, func(chunk []byte, _ int64) error {
		data = append(data, chunk...)
		return nil
	})
}

func requireSameBytes(t testing.TB, expected, actual []byte, context ...any) {
	t.Helper()
	require.True(t, bytes.Equal(expected, actual), "bytes differ: expected size %d, actual size %d; %v", len(expected), len(actual), context)
}

func requireStored(t testing.TB, store *Store, sequence int, expected []byte) {
	t.Helper()
	actual, err := loadData(store, sequence)
	require.NoError(t, err, "copy %d", sequence)
	requireSameBytes(t, expected, actual, "copy", sequence)
}

func requireCode(t testing.TB, expected rpc.Code, err error) {
	t.Helper()
	require.Equal(t, expected, rpc.GetCode(err), "error: %v", err)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 20*time.Second, time.Millisecond, description)
}

// listFiles returns the sorted paths of the regular files under directory that have suffix.
func listFiles(fileSystem vfs.FS, directory, suffix string) []string {
	var paths []string
	names, _ := fileSystem.List(directory)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if info, err := fileSystem.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listFiles(fileSystem, path, suffix)...)
		} else if strings.HasSuffix(name, suffix) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// listDataFiles returns every file of store but its lock and format marker.
func listDataFiles(store *Store) []string {
	return slices.Concat(listFiles(store.fs, store.segmentDirectory, ""), listFiles(store.fs, store.largeDirectory, ""), listFiles(store.fs, store.incomingDirectory, ""))
}

// flipBit modifies a file in place, so that open descriptors and hard links see the damage.
func flipBit(t testing.TB, fileSystem vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	value := make([]byte, 1)
	require.NoError(t, readFull(file, value, offset))
	value[0] ^= 0x10
	_, err = file.WriteAt(value, offset)
	require.NoError(t, err)
}

// removeParity leaves the copies of store like those of format version 3.
func removeParity(t testing.TB, store *Store) {
	for _, path := range listFiles(store.fs, store.fs.PathDir(store.largeDirectory), paritySuffix) {
		require.NoError(t, store.fs.Remove(path))
	}
}

// testNode is a served store.
type testNode struct {
	id     rpc.NodeID
	store  *Store
	client *Client
}

func addStorageNode(t testing.TB, network *rpctest.Network, name, site string, config Config, tuning tuning) testNode {
	transport := network.AddNode(name, site)
	node := testNode{transport.Self().ID, openTestStore(t, config, tuning), NewClient(transport)}
	Serve(transport, node.store, node.client)
	return node
}

// testCluster is a client in east and a store in each site.
type testCluster struct {
	network    *rpctest.Network
	client     *Client
	east, west testNode
}

func newTestCluster(t testing.TB, eastFS vfs.FS, tuning tuning) testCluster {
	network := rpctest.NewNetwork(t)
	return testCluster{
		network: network,
		client:  NewClient(network.AddNode("gateway", "east")),
		east:    addStorageNode(t, network, "east-1", "east", Config{FS: eastFS}, tuning),
		west:    addStorageNode(t, network, "west-1", "west", Config{FS: vfs.NewMem()}, tuning),
	}
}

func describeBlob(sequence int, data []byte, nodes ...testNode) *blobpb.Blob {
	blob := &blobpb.Blob{Id: makeID(sequence), Size: int64(len(data)), Checksum: checksum.Compute(data)}
	for _, node := range nodes {
		blob.Copies = append(blob.Copies, &blobpb.Copy{Node: uint32(node.id), Id: blob.Id})
	}
	return blob
}

// storeBlob stores data in both sites, and lists the remote copy first.
func (c testCluster) storeBlob(t testing.TB, sequence int, data []byte) *blobpb.Blob {
	require.NoError(t, storeData(c.east.store, sequence, data))
	require.NoError(t, storeData(c.west.store, sequence, data))
	return describeBlob(sequence, data, c.west, c.east)
}

func writeChunks(writer *Writer, data []byte) error {
	for chunk := range slices.Chunk(data, chunkSize) {
		if err := writer.WriteChunk(chunkpool.Slice{Data: chunk}); err != nil {
			return err
		}
	}
	return nil
}

func readBlob(ctx context.Context, client *Client, blob *blobpb.Blob, offset, length int64) ([]byte, error) {
	reader, err := client.OpenReader(ctx, blob, offset, length)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var buffer bytes.Buffer
	_, err = io.Copy(&buffer, reader)
	return buffer.Bytes(), err
}
