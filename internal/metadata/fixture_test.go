package metadata

import (
	"context"
	"crypto/md5"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// The nodes that the tests' records name. No bytes are stored.
const (
	firstNode rpc.NodeID = iota + 1
	secondNode
	thirdNode
)

var testBucket = &metadatapb.BucketRef{Id: 7, Generation: 1}

// fixture is a cluster with a client in each data site.
type fixture struct {
	*clustertest.Cluster
	t          testing.TB
	ctx        context.Context
	east, west *Client
	// servers maps a node's name to its latest *Server.
	servers sync.Map
}

func newFixture(t testing.TB, shardCount uint32, roundTrip time.Duration) *fixture {
	return newFixtureWithOptions(t, clustertest.Options{ShardCount: shardCount, RoundTrip: roundTrip})
}

func newFixtureWithOptions(t testing.TB, options clustertest.Options) *fixture {
	f := &fixture{t: t}
	options.GatewaysPerSite, options.Setup = 1, func(node *clustertest.Node) {
		if node.Host != nil {
			records := NewClient(node.Member, node.Logger)
			node.AddCleanup(records.Close)
			server, err := NewServer(node.Host, records, nil, node.Logger)
			require.NoError(t, err)
			node.AddCleanup(server.Close)
			f.servers.Store(node.Name, server)
		}
	}
	f.Cluster = clustertest.New(t, options)
	f.east, f.west = f.newClient(clustertest.East), f.newClient(clustertest.West)
	f.ctx = f.newContext(clustertest.Timeout)
	require.NoError(t, f.east.ReportProgress(f.ctx))
	return f
}

func (f *fixture) newClient(site string) *Client {
	node := f.GetNode(clustertest.FormatNodeName(site, clusterpb.Role_ROLE_GATEWAY, 1))
	client := NewClient(node.Member, node.Logger)
	f.t.Cleanup(client.Close)
	return client
}

func (f *fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// getClient alternates between the sites.
func (f *fixture) getClient(number int) *Client { return []*Client{f.east, f.west}[number%2] }

// getLeaderName waits until the shard has a leader.
func (f *fixture) getLeaderName(shardID uint32) (name string) {
	f.waitUntil("the shard has a leader", func() bool {
		for _, node := range f.ListNodes(clusterpb.Role_ROLE_METADATA) {
			if server, _ := f.servers.Load(node.Name); server.(*Server).GetStatus()[shardID].Leader == node.ID {
				name = node.Name
			}
		}
		return name != ""
	})
	return name
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	require.Eventually(f.t, condition, clustertest.Timeout, 10*time.Millisecond, description)
}

func newBlob(ticket *Ticket, size int64) *blobpb.Blob {
	return &blobpb.Blob{Id: ticket.ID, Size: size, Copies: []*blobpb.Copy{{Node: uint32(firstNode), Id: ticket.ID}, {Node: uint32(secondNode), Id: ticket.ID}}}
}

// openObject returns an open ticket and its object. Tests tell versions apart by size.
func openObject(client *Client, key string, size int64) (*Ticket, *metadatapb.Object) {
	ticket := client.OpenTicket(client.ComputeShard(testBucket.Id, key))
	digest := md5.Sum(fmt.Append(nil, key, size))
	return ticket, &metadatapb.Object{Key: key, Blob: newBlob(ticket, size), Md5: digest[:]}
}

func putObject(ctx context.Context, client *Client, key string, size int64, condition *metadatapb.Condition) (*metadatapb.Object, error) {
	ticket, object := openObject(client, key, size)
	defer ticket.Close()
	return object, client.PutObject(ctx, ticket, testBucket, object, condition)
}

func (f *fixture) putObject(key string, size int64) *metadatapb.Object {
	object, err := putObject(f.ctx, f.east, key, size, nil)
	require.NoError(f.t, err)
	return object
}

// runConcurrently calls run for 0 to count-1, from at most 4,096 goroutines.
func (f *fixture) runConcurrently(count int, run func(number int) error) {
	var group errgroup.Group
	workerCount := min(count, 4096)
	for worker := range workerCount {
		group.Go(func() (err error) {
			for number := worker; number < count && err == nil; number += workerCount {
				err = run(number)
			}
			return err
		})
	}
	require.NoError(f.t, group.Wait())
}

func (f *fixture) putObjects(keys []string, size int64) {
	f.runConcurrently(len(keys), func(number int) error {
		_, err := putObject(f.ctx, f.getClient(number), keys[number], size, nil)
		return err
	})
}

func formatKeys(format string, count int) []string {
	keys := make([]string, count)
	for number := range keys {
		keys[number] = fmt.Sprintf(format, number)
	}
	return keys
}

func (f *fixture) getSize(key string) int64 {
	object, err := f.west.GetObject(f.ctx, testBucket, key)
	require.NoError(f.t, err)
	return object.Blob.Size
}

func formatWriteID(id *blobpb.WriteID) string { return fmt.Sprint(id.Shard, id.Writer, id.Sequence) }

// listGarbage returns the formatted IDs of node's queued copies in all shards.
func (f *fixture) listGarbage(node rpc.NodeID) (formatted []string) {
	for shardID := range f.east.GetShardCount() {
		require.NoError(f.t, f.east.ScanGarbage(f.ctx, shardID, []rpc.NodeID{node}, func(page []*blobpb.Copy) error {
			for _, queued := range page {
				formatted = append(formatted, formatWriteID(queued.Id))
			}
			return nil
		}))
	}
	return formatted
}

func (f *fixture) classifyCopy(blob *blobpb.Blob) metadatapb.CopyStatus {
	statuses, err := f.west.ClassifyCopies(f.ctx, blob.Copies[:1])
	require.NoError(f.t, err)
	return statuses[0]
}

// scanSizes returns each pinned key's size, or -1 for an absent named key.
func (f *fixture) scanSizes(snapshot *Snapshot) map[string]int64 {
	sizes := map[string]int64{}
	for shardID := range f.west.GetShardCount() {
		require.NoError(f.t, f.west.ScanSnapshot(f.ctx, snapshot, shardID, nil, func(page SnapshotPage) error {
			for _, pinned := range page.Objects {
				if _, found := sizes[pinned.Key]; found {
					return fmt.Errorf("key %q appears twice", pinned.Key)
				}
				if sizes[pinned.Key] = -1; pinned.Object != nil {
					sizes[pinned.Key] = pinned.Object.Blob.Size
				}
			}
			return nil
		}))
	}
	return sizes
}

func selectPrefix(prefix string) []*metadatapb.Selector {
	return []*metadatapb.Selector{{Bucket: testBucket, Prefix: prefix}}
}

// DeleteObject succeeds for an absent key unless condition names an ETag.
func (c *Client) DeleteObject(ctx context.Context, bucket *metadatapb.BucketRef, key string, condition *metadatapb.Condition) error {
	_, err := c.DeleteVersion(ctx, bucket, &metadatapb.DeleteObject{Key: key, Condition: condition})
	return err
}

// GetObject returns the key's current version or ErrNoSuchKey.
func (c *Client) GetObject(ctx context.Context, bucket *metadatapb.BucketRef, key string) (*metadatapb.Object, error) {
	return c.GetVersion(ctx, bucket, key, "")
}
