package object_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// The nodes that an abandoned write names.
const eastStore, westStore = "east-storage-1", "west-storage-1"

type stagingFixture struct {
	*nodetest.Cluster
	t          *testing.T
	east, west *object.Service
	bucket     *clusterpb.Bucket
	ref        *metadatapb.BucketRef
}

func newStagingFixture(t *testing.T) *stagingFixture {
	t.Parallel()
	f := &stagingFixture{Cluster: nodetest.New(t, nodetest.Options{ShardCount: 1}), t: t}
	f.east, f.west = f.GetGateway(clustertest.East).Objects, f.GetGateway(clustertest.West).Objects
	var err error
	f.bucket, err = f.east.CreateBucket(t.Context(), "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	f.ref = metadatapb.NewBucketRef(f.bucket)
	// A gateway stages only on nodes that have acknowledged an earlier copy.
	ticket := f.east.Metadata.OpenTicket(0)
	defer ticket.Close()
	for _, name := range []string{eastStore, westStore, "east-storage-2", "west-storage-2"} {
		f.storeCopy(name, ticket.ID, "")
	}
	return f
}

func newSmallCopy(id *blobpb.WriteID, content string) *blobpb.SmallCopy {
	return &blobpb.SmallCopy{Id: id, Data: []byte(content), Checksum: checksum.Compute([]byte(content)), IsProvisional: true}
}

// storeCopy stores a provisional copy.
func (f *stagingFixture) storeCopy(name string, id *blobpb.WriteID, content string) (incarnation uint64) {
	done, copies := make(chan error), []*blobpb.SmallCopy{newSmallCopy(id, content)}
	f.east.Blobs.StartPuts(rpc.ComputeNodeID(name), copies, func(_ int, acknowledged uint64, err error) {
		incarnation = acknowledged
		done <- err
	})
	require.NoError(f.t, <-done)
	return incarnation
}

// runChain stores the copies as the gateway in east does, however long its near node takes.
func (f *stagingFixture) runChain(id *blobpb.WriteID, content string) (isAttested bool) {
	return f.east.RunChain(newSmallCopy(id, content), true, rpc.ComputeNodeID(westStore), rpc.ComputeNodeID(eastStore))
}

func (f *stagingFixture) putObject(ctx context.Context, key, content string, condition *metadatapb.Condition) error {
	writer := f.east.NewWriter(ctx, f.bucket, key, object.WriteOptions{SizeHint: -1})
	defer writer.Close()
	if _, err := writer.Write([]byte(content)); err != nil {
		return err
	}
	_, err := writer.CommitObject(nil, condition)
	return err
}

// abandonedWrite is the state that a gateway leaves if it dies or pauses after staging.
type abandonedWrite struct {
	ticket *metadata.Ticket
	object *metadatapb.Object
	put    *metadata.StagedPut
}

// startWrite stages content for key, and delivers its copies to receivers only. It attests them if both stores get one.
func (f *stagingFixture) startWrite(key, content string, receivers ...string) abandonedWrite {
	return f.stageWrite(key, content, func(id *blobpb.WriteID) {
		if len(receivers) == 2 {
			require.True(f.t, f.runChain(id, content))
		} else if len(receivers) == 1 {
			f.storeCopy(receivers[0], id, content)
		}
	})
}

func (f *stagingFixture) stageWrite(key, content string, storeCopies func(*blobpb.WriteID)) abandonedWrite {
	ticket, digest := f.east.Metadata.OpenTicket(0), md5.Sum([]byte(content))
	stored := &blobpb.Blob{Id: ticket.ID, Size: int64(len(content)), Checksum: checksum.Compute([]byte(content))}
	var incarnations []uint64
	for _, name := range []string{eastStore, westStore} {
		node := rpc.ComputeNodeID(name)
		stored.Copies, incarnations = append(stored.Copies, &blobpb.Copy{Node: uint32(node), Id: ticket.ID}), append(incarnations, f.east.Blobs.GetIncarnation(node))
	}
	storeCopies(ticket.ID)
	write := abandonedWrite{ticket: ticket, object: &metadatapb.Object{Key: key, Blob: stored, Md5: digest[:]}}
	var err error
	write.put, err = f.east.Metadata.StagePut(f.t.Context(), ticket, f.ref, write.object, incarnations)
	require.NoError(f.t, err)
	return write
}

// abandonWrite returns once the record is staged. With both stores as receivers, the client may have seen success.
func (f *stagingFixture) abandonWrite(key, content string, receivers ...string) abandonedWrite {
	write := f.startWrite(key, content, receivers...)
	require.NoError(f.t, write.put.Wait(f.t.Context()))
	return write
}

// readObject retries transient errors, as clients do.
func (f *stagingFixture) readObject(service *object.Service, key string) (version *metadatapb.Object, content string) {
	var reader io.ReadCloser
	var err error
	require.Eventually(f.t, func() bool {
		version, reader, err = service.OpenVersion(f.t.Context(), f.bucket, key, "", func(version *metadatapb.Object) (int64, int64, error) { return 0, version.Blob.Size, nil })
		return !rpc.IsTransient(err)
	}, clustertest.Timeout, time.Millisecond)
	require.NoError(f.t, err)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	require.NoError(f.t, err)
	return version, string(data)
}

func (f *stagingFixture) requireContent(service *object.Service, key, expected string) *metadatapb.Object {
	version, content := f.readObject(service, key)
	require.Equal(f.t, expected, content, "key %q", key)
	return version
}

func (f *stagingFixture) requireAbsent(service *object.Service, key string) {
	var err error
	require.Eventually(f.t, func() bool {
		_, err = service.GetObject(f.t.Context(), f.bucket, key)
		return !rpc.IsTransient(err)
	}, clustertest.Timeout, time.Millisecond)
	require.ErrorIs(f.t, err, metadata.ErrNoSuchKey, "key %q", key)
}

func (f *stagingFixture) listCopySites(version *metadatapb.Object) (sites []string) {
	for _, node := range f.east.ListConfirmedCopies(f.t.Context(), f.bucket, version) {
		sites = append(sites, node.Site)
	}
	slices.Sort(sites)
	return sites
}

func (f *stagingFixture) cutLinks(from string, others ...string) {
	var cuts []link.Direction
	for _, other := range others {
		cuts = append(cuts, link.Direction{From: from, To: other}, link.Direction{From: other, To: from})
	}
	f.Links.SetCuts(cuts...)
}

var bothSites = []string{clustertest.East, clustertest.West}

func TestEveryOperationSeesAConfirmedWriteWhoseGatewayDied(t *testing.T) {
	f := newStagingFixture(t)
	ctx := t.Context()
	abandon := func(key string) { f.abandonWrite(key, "new", eastStore, westStore).ticket.Close() }

	abandon("only")
	require.ErrorIs(t, f.west.DeleteBucket(ctx, f.bucket), object.ErrBucketNotEmpty)

	abandon("get")
	f.requireContent(f.west, "get", "new")

	abandon("listed/directory/key")
	listing, err := f.west.ListObjects(ctx, f.bucket, metadata.ListOptions{Prefix: "listed/", Delimiter: "/", Limit: 10})
	require.NoError(t, err)
	require.Equal(t, []string{"listed/directory/"}, listing.CommonPrefixes)

	abandon("conditional")
	require.ErrorIs(t, f.putObject(ctx, "conditional", "other", &metadatapb.Condition{MustNotExist: true}), metadata.ErrPreconditionFailed)

	abandon("tagged")
	_, tagErr := f.west.SetVersionTags(ctx, f.bucket, &metadatapb.SetTags{Key: "tagged", Tags: []*metadatapb.Pair{{Name: "name"}}})
	require.NoError(t, tagErr)
	require.Len(t, f.requireContent(f.west, "tagged", "new").Attributes.Tags, 1)

	abandon("overwritten")
	require.NoError(t, f.putObject(ctx, "overwritten", "newest", nil))
	f.requireContent(f.west, "overwritten", "newest")

	abandon("deleted")
	abandon("prefix/deleted")
	require.NoError(t, f.west.DeleteObject(ctx, f.bucket, "deleted", nil))
	require.NoError(t, f.west.Metadata.DeletePrefix(ctx, f.bucket.Id, "prefix/"))
	for _, key := range []string{"deleted", "prefix/deleted"} {
		_, err = f.west.GetObject(ctx, f.bucket, key)
		require.ErrorIs(t, err, metadata.ErrNoSuchKey, key)
	}

	abandon("fenced")
	other, err := f.east.CreateBucket(ctx, "other", cluster.AdministratorID)
	require.NoError(t, err)
	f.ref = metadatapb.NewBucketRef(other)
	abandon("fenced")
	isEmpty, err := f.west.Metadata.FenceBucket(ctx, f.ref)
	require.NoError(t, err)
	require.False(t, isEmpty)
}

func TestSnapshotHasConfirmedWritesAndNoHeldOne(t *testing.T) {
	f := newStagingFixture(t)
	ctx := t.Context()
	f.abandonWrite("aborted", "22", eastStore)
	f.abandonWrite("confirmed", "22", eastStore, westStore)
	snapshot, err := f.west.Metadata.PinSnapshot(ctx, metadata.SnapshotRequest{ID: "snapshot", Selectors: []*metadatapb.Selector{{Bucket: f.ref}}})
	require.NoError(t, err)
	for _, key := range []string{"aborted", "confirmed", "later"} {
		require.NoError(t, f.putObject(ctx, key, "333", nil))
		f.requireContent(f.west, key, "333")
	}
	sizes := map[string]int64{}
	require.NoError(t, f.west.Metadata.ScanSnapshot(ctx, snapshot, 0, nil, func(page metadata.SnapshotPage) error {
		for _, pinned := range page.Objects {
			sizes[pinned.Key] = pinned.Object.Blob.Size
		}
		return nil
	}))
	require.Equal(t, map[string]int64{"confirmed": 2}, sizes)
}

func TestPausedGatewayCannotConfirmAnAbortedWrite(t *testing.T) {
	f := newStagingFixture(t)
	write := f.abandonWrite("key", "new", eastStore)
	f.requireAbsent(f.west, "key")
	require.Zero(t, f.storeCopy(westStore, write.ticket.ID, "new"), "the acknowledgement of a refused copy")

	write.put.Abort()
	require.NoError(t, f.east.Metadata.PutObject(t.Context(), write.ticket, f.ref, write.object, nil))
	require.Equal(t, bothSites, f.listCopySites(f.requireContent(f.west, "key", "new")))
}

func TestPausedGatewayDoesNotRepeatAFinalizedWrite(t *testing.T) {
	f := newStagingFixture(t)
	write := f.abandonWrite("key", "first", eastStore, westStore)
	f.requireContent(f.west, "key", "first")
	require.NoError(t, f.putObject(t.Context(), "key", "second", nil))
	write.put.Abort()
	require.NoError(t, f.east.Metadata.PutObject(t.Context(), write.ticket, f.ref, write.object, nil))
	f.requireContent(f.west, "key", "second")
}

func TestStagedCopiesSurviveWriterExpiry(t *testing.T) {
	f := newStagingFixture(t)
	confirmed, unconfirmed := f.abandonWrite("confirmed", "new", eastStore, westStore), f.abandonWrite("unconfirmed", "new", eastStore)
	require.NoError(t, f.west.Metadata.ExpireWriter(t.Context(), 0, confirmed.ticket.ID.Writer))
	// Nothing here waits for the staged writes, so only the background pass can resolve them.
	expected := []metadatapb.CopyStatus{metadatapb.CopyStatus_COPY_STATUS_REFERENCED, metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE}
	for deadline := time.Now().Add(clustertest.Timeout); ; time.Sleep(20 * time.Millisecond) {
		statuses, err := f.west.Metadata.ClassifyCopies(t.Context(), []*blobpb.Copy{confirmed.object.Blob.Copies[0], unconfirmed.object.Blob.Copies[0]})
		require.NoError(t, err)
		require.NotEqual(t, metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE, statuses[0])
		if slices.Equal(expected, statuses) {
			break
		}
		require.True(t, time.Now().Before(deadline), "statuses are %v", statuses)
	}
}

func TestResolverReplacesTheCopyOfAFailedNode(t *testing.T) {
	for name, fail := range map[string]func(*stagingFixture){
		"killed": func(f *stagingFixture) { f.KillNode(westStore) },
		"restarted without its disk": func(f *stagingFixture) {
			f.KillNode(westStore)
			require.NoError(f.t, os.RemoveAll(f.GetConfig(westStore).DataDirectory))
			f.StartNode(westStore)
			f.WaitReady()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStagingFixture(t)
			write := f.startWrite("key", "new", eastStore, westStore)
			fail(f)
			require.NoError(t, write.put.Wait(t.Context()))
			f.requireContent(f.east, "key", "new")
			f.waitForBothSites("key")
		})
	}
}

func (f *stagingFixture) waitForBothSites(key string) {
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		version, err := f.east.GetObject(f.t.Context(), f.bucket, key)
		require.NoError(collect, err)
		require.Equal(collect, bothSites, f.listCopySites(version))
	}, clustertest.Timeout, 20*time.Millisecond)
}

func TestCutBetweenDataSitesExposesNoSingleCopy(t *testing.T) {
	f := newStagingFixture(t)
	f.abandonWrite("key", "new", eastStore)
	f.cutLinks(clustertest.East, clustertest.West)
	f.requireAbsent(f.east, "key")
	f.requireAbsent(f.west, "key")
}

func (f *stagingFixture) isolateSite(site string) {
	sites := []string{clustertest.East, clustertest.West, clustertest.Witness}
	f.cutLinks(site, slices.DeleteFunc(sites, func(other string) bool { return other == site })...)
}

// Each site decides new keys and overwrites alone, and the other site has the same versions when it is alone later.
func TestSurvivingSiteResolvesAlone(t *testing.T) {
	for _, sites := range [][]string{bothSites, {clustertest.West, clustertest.East}} {
		t.Run(sites[0], func(t *testing.T) {
			f := newStagingFixture(t)
			writes := map[string][]string{"both": {eastStore, westStore}, "east": {eastStore}, "west": {westStore}, "none": nil}
			for name := range writes {
				require.NoError(t, f.putObject(t.Context(), "overwritten/"+name, "old", nil))
			}
			for name, receivers := range writes {
				f.abandonWrite("new/"+name, "new", receivers...)
				f.abandonWrite("overwritten/"+name, "new", receivers...)
			}
			for index, survivor := range sites {
				f.isolateSite(sites[1-index])
				service := f.GetGateway(survivor).Objects
				f.requireContent(service, "new/both", "new")
				f.requireContent(service, "overwritten/both", "new")
				for _, name := range []string{"east", "west", "none"} {
					f.requireAbsent(service, "new/"+name)
					f.requireContent(service, "overwritten/"+name, "old")
				}
				f.Links.SetCuts()
				f.waitForBothSites("overwritten/both")
			}
		})
	}
}

// The far copy is sent although the near node is silent. It must not pass for proof that both sites have the bytes.
func TestChainAttestsNothingWhileOneNodeIsSilent(t *testing.T) {
	for silent, answering := range map[string]string{eastStore: westStore, westStore: eastStore} {
		t.Run(silent, func(t *testing.T) {
			f := newStagingFixture(t)
			ticket, node := f.east.Metadata.OpenTicket(0), rpc.ComputeNodeID(answering)
			f.cutLinks("east-gateway-1", silent)
			require.False(t, f.east.RunChain(newSmallCopy(ticket.ID, "new"), false, node, rpc.ComputeNodeID(silent)))
			stored := &blobpb.Copy{Node: uint32(node), Id: ticket.ID}
			presence := f.east.Blobs.ProbeCopy(t.Context(), stored, f.east.Blobs.GetIncarnation(node), nil)
			require.Equal(t, blobpb.Presence_PRESENCE_UNATTESTED, presence)
		})
	}
}

func TestChainFailsAfterAProbeHasRefusedItsAttestation(t *testing.T) {
	f := newStagingFixture(t)
	ticket, node := f.east.Metadata.OpenTicket(0), rpc.ComputeNodeID(eastStore)
	incarnation := f.storeCopy(eastStore, ticket.ID, "new")
	f.east.Blobs.ProbeCopy(t.Context(), &blobpb.Copy{Node: uint32(node), Id: ticket.ID}, incarnation, nil)
	require.False(t, f.runChain(ticket.ID, "new"))
}

func TestWriteHedgesASilentNode(t *testing.T) {
	f := newStagingFixture(t)
	f.cutLinks(westStore, "east-gateway-1")
	var writes errgroup.Group
	for number := range 16 {
		writes.Go(func() error { return f.putObject(t.Context(), fmt.Sprint(number), "new", nil) })
	}
	require.NoError(t, writes.Wait())
	for number := range 16 {
		require.Equal(t, bothSites, f.listCopySites(f.requireContent(f.west, fmt.Sprint(number), "new")))
	}
}

// With the copies cut off from west, a write that is confirmed after its record alone would succeed.
func TestStagedWriteNeedsBothCopies(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.putObject(t.Context(), "key", "old", nil))
	f.cutLinks("east-gateway-1", westStore, "west-storage-2")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.True(t, rpc.IsTransient(f.putObject(ctx, "key", "new", nil)))
	f.requireContent(f.west, "key", "old")
}

func TestHotKeyIsReadableUnderConstantWrites(t *testing.T) {
	f := newStagingFixture(t)
	f.Links.SetRoundTrip(10 * time.Millisecond)
	require.NoError(t, f.putObject(t.Context(), "hot/key", "content", nil))
	writes, ctx := errgroup.WithContext(t.Context())
	stop := make(chan struct{})
	for range 16 {
		writes.Go(func() (err error) {
			for err == nil {
				select {
				case <-stop:
					return nil
				default:
					err = f.putObject(ctx, "hot/key", "content", nil)
				}
			}
			return err
		})
	}
	for range 10 {
		_, err := f.west.GetObject(ctx, f.bucket, "hot/key")
		require.NoError(t, err)
		listing, err := f.west.ListObjects(ctx, f.bucket, metadata.ListOptions{Prefix: "hot/", Limit: 10})
		require.NoError(t, err)
		require.Len(t, listing.Objects, 1)
		require.ErrorIs(t, f.putObject(ctx, "hot/key", "other", &metadatapb.Condition{MustNotExist: true}), metadata.ErrPreconditionFailed)
	}
	close(stop)
	require.NoError(t, writes.Wait())
}

// A node cannot refuse a copy on behalf of its earlier incarnation, so after a site loss such a record would be undecidable.
func TestGatewayStagesNoIncarnationThatIsKnownToHaveEnded(t *testing.T) {
	f := newStagingFixture(t)
	node := rpc.ComputeNodeID(eastStore)
	f.KillNode("east-storage-2")
	require.NoError(t, f.putObject(t.Context(), "key", "old", nil))
	run := f.east.Member.GetNodeStatus(node).GetIncarnation()
	f.KillNode(eastStore)
	f.StartNode(eastStore)
	require.True(t, f.east.Member.WaitUntil(t.Context(), func() bool {
		return f.east.Member.IsLive(node) && f.east.Member.GetNodeStatus(node).GetIncarnation() != run
	}))

	f.cutLinks("east-gateway-1", eastStore)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.True(t, rpc.IsTransient(f.putObject(ctx, "key", "new", nil)))
	require.Zero(t, f.east.Blobs.GetIncarnation(node))
}

// No replica can probe the far node before it restarts.
func TestRestartedFarNodeStillDecidesAConfirmedOverwrite(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.putObject(t.Context(), "key", "old", nil))
	write := f.stageWrite("key", "new", func(id *blobpb.WriteID) {
		require.True(t, f.runChain(id, "new"))
		for _, name := range []string{eastStore, "east-storage-2", westStore} {
			f.KillNode(name)
		}
		f.StartNode(westStore)
	})
	require.NoError(t, write.put.Wait(t.Context()))
	f.isolateSite(clustertest.East)
	f.requireContent(f.west, "key", "new")
}

// A restarted node has forgotten whether its copy was attested, and west never receives the new version.
func TestCopyWithoutAttestationDoesNotReplaceAConfirmedVersion(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.putObject(t.Context(), "key", "old", nil))
	write := f.stageWrite("key", "new", func(id *blobpb.WriteID) {
		f.storeCopy(eastStore, id, "new")
		f.KillNode(westStore)
		f.KillNode("west-storage-2")
		f.KillNode(eastStore)
		f.StartNode(eastStore)
	})
	require.NoError(t, write.put.Wait(t.Context()))
	_, err := f.east.GetObject(t.Context(), f.bucket, "key")
	require.True(t, rpc.IsTransient(err), "error: %v", err)
	f.KillNode(eastStore)
	require.NoError(t, os.RemoveAll(f.GetConfig(eastStore).DataDirectory))
	for _, name := range []string{eastStore, westStore, "west-storage-2"} {
		f.StartNode(name)
	}
	f.requireContent(f.west, "key", "old")
}

func TestWriteWithOneCopyIsNotFinalized(t *testing.T) {
	f := newStagingFixture(t)
	f.KillNode("east-storage-2")
	f.abandonWrite("key", "new", eastStore)
	f.isolateSite(clustertest.West)
	f.requireAbsent(f.east, "key")
	f.KillNode(eastStore)
	f.Links.SetCuts()
	f.requireAbsent(f.west, "key")
}

// While westStore is silent, eastStore gives the same answer in both cases, so any decision would be wrong in one.
func TestSilentNodeDecidesAWriteThatARestartedNodeLacks(t *testing.T) {
	for name, receivers := range map[string][]string{"confirmed": {eastStore, westStore}, "never stored": nil} {
		t.Run(name, func(t *testing.T) {
			f := newStagingFixture(t)
			metadataNodes := slices.DeleteFunc(f.ListNodeNames(), func(name string) bool { return f.GetConfig(name).Roles[0] != clusterpb.Role_ROLE_METADATA })
			var cuts []link.Direction
			for _, name := range metadataNodes {
				cuts = append(cuts, link.Direction{From: name, To: eastStore}, link.Direction{From: name, To: westStore})
			}
			f.Links.SetCuts(cuts...)
			f.abandonWrite("key", "new", receivers...).ticket.Close()
			f.KillNode(eastStore)
			f.KillNode(westStore)
			f.Links.SetCuts()
			require.NoError(t, os.RemoveAll(f.GetConfig(eastStore).DataDirectory))
			f.StartNode(eastStore)
			_, err := f.east.GetObject(t.Context(), f.bucket, "key")
			require.True(t, rpc.IsTransient(err) || (err == nil) == (receivers != nil), "error: %v", err)
			if f.StartNode(westStore); receivers == nil {
				f.requireAbsent(f.east, "key")
			} else {
				f.requireContent(f.east, "key", "new")
			}
		})
	}
}
