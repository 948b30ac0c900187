package object

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// placementTimeout is how long a write waits for a site to have a usable node.
const placementTimeout = 3 * time.Second

// maxAcknowledgementAge is how long a copy counts as durable while a write waits for its other copies.
const maxAcknowledgementAge = 2 * time.Second

// maxLabelBytes leaves room, within a store's limit of 2,047, for the fields that are added later.
const maxLabelBytes = 2032

// copySet tracks the copies of one new blob, all named by one ticket.
type copySet struct {
	service *Service
	bucket  *clusterpb.Bucket
	ticket  *metadata.Ticket
	key     string
	// destination gives the copies their number and their label. It is bucket and key, unless the record will be renamed.
	destination Destination
	// part is set for a part of a multipart upload.
	part blob.Part
	// attributes, unless nil, are those of the new version.
	attributes *metadatapb.Attributes
	// label is set by getLabel.
	label []byte
	// attempted nodes were sent bytes, durable ones have acknowledged them,
	// and excluded ones failed or were slow.
	attempted, durable, excluded []rpc.NodeID
	// acknowledgedAt has the time of each durable copy that createCopies has made.
	acknowledgedAt map[rpc.NodeID]time.Time
	// smallStoreTime precedes the acknowledgements of the copies that storeSmall has made.
	smallStoreTime time.Time
	// proposed holds the copies that a record may name, from the first commit attempt on.
	proposed []*blobpb.Copy
	// mayBeStaged makes every later copy provisional: the abort of the staged record may be lost.
	mayBeStaged  bool
	isTaskOutput bool
}

// Destination is the key that a hidden object is to be renamed to. Both keys must belong to one shard.
type Destination struct {
	Bucket *clusterpb.Bucket
	Key    string
}

// openCopySet takes the zero Destination for a record that keeps its key.
func (s *Service) openCopySet(bucket *clusterpb.Bucket, key string, destination Destination) copySet {
	return copySet{
		service: s, bucket: bucket, key: key, destination: cmp.Or(destination, Destination{bucket, key}),
		ticket: s.Metadata.OpenTicket(s.Metadata.ComputeShard(bucket.Id, key)),
	}
}

// predictVersionID holds unless the bucket's versioning changes or another attempt is applied.
func (c *copySet) predictVersionID() string {
	return metadatapb.NewBucketRef(c.bucket).DeriveVersionID(c.ticket.ID)
}

func (c *copySet) announceVersion(announce func(versionID string)) {
	if announce != nil {
		announce(c.predictVersionID())
	}
}

// getLabel returns the same encoded blobpb.Label for all copies. Its first call must not be concurrent.
func (c *copySet) getLabel() []byte {
	if c.label == nil {
		label := blobpb.Label{Version: c.ticket.ID, UnixMs: wallclock.Now().UnixMilli(), UploadId: c.part.UploadID, PartNumber: c.part.Number}
		if !cluster.IsIntermediateBucket(c.destination.Bucket.Id) {
			label.Bucket, label.Key = c.destination.Bucket.Name, c.destination.Key
		}
		kept := metadatapb.Attributes{Headers: c.attributes.GetHeaders(), Tags: c.attributes.GetTags()}
		if size := kept.SizeVT(); size > 0 && label.SizeVT()+size <= maxLabelBytes && format.GetActive() >= format.Version5 {
			label.Attributes, _ = kept.MarshalVT() // Encoding cannot fail.
		}
		c.label, _ = label.MarshalVT() // Encoding cannot fail.
	}
	return c.label
}

// selectBySite returns the first nodes that make up each data site's share, and whether every share is full.
func (c *copySet) selectBySite(nodes []rpc.NodeID) (selected []rpc.NodeID, complete bool) {
	clusterMap := c.service.Member.GetMap()
	required := clusterMap.CountCopiesPerSite(c.destination.Bucket.Id)
	sites := clusterMap.GetDataSites()
	selected = make([]rpc.NodeID, 0, required*len(sites))
	for _, site := range sites {
		count := 0
		for _, node := range nodes {
			if count < required && clusterMap.GetNode(node).GetSite() == site && clusterMap.AcceptsCopies(node) && !slices.Contains(selected, node) {
				selected = append(selected, node)
				count++
			}
		}
	}
	return selected, len(selected) == required*len(sites)
}

// selectPreferred returns those of preferred that can take a copy now. Only placement may resort to a node in maintenance.
func (c *copySet) selectPreferred(preferred []rpc.NodeID) []rpc.NodeID {
	if len(preferred) == 0 {
		return nil
	}
	member := c.service.Member
	selected, _ := c.selectBySite(slices.DeleteFunc(slices.Clone(preferred), func(node rpc.NodeID) bool {
		return !member.IsStoreLive(node) || member.GetTransport().IsSuspect(node) || slices.Contains(c.excluded, node) ||
			member.GetMap().GetNode(node).IsInMaintenance()
	}))
	return selected
}

// chooseNodes returns the nodes that complete chosen to a full set.
func (c *copySet) chooseNodes(size int64, chosen []rpc.NodeID) ([]rpc.NodeID, error) {
	chosen, _ = c.selectBySite(chosen)
	return c.service.Member.ChooseNodes(cluster.PlacementRequest{
		Size: size, CopiesPerSite: c.service.Member.GetMap().CountCopiesPerSite(c.destination.Bucket.Id), Chosen: chosen, Exclude: c.excluded,
		IsTaskOutput: c.isTaskOutput,
	})
}

// getMinFreeBytes returns the space that a copy must leave on node.
func (c *copySet) getMinFreeBytes(node rpc.NodeID) int64 {
	if !c.isTaskOutput {
		return 0
	}
	return cluster.ComputeClientReserve(c.service.Member.GetNodeStatus(node))
}

// waitForNodes is chooseNodes that waits out a short failover.
func (c *copySet) waitForNodes(ctx context.Context, size int64, chosen []rpc.NodeID) ([]rpc.NodeID, error) {
	var backoff retry.Backoff
	for start := time.Now(); ; {
		nodes, err := c.chooseNodes(size, chosen)
		if err == nil || rpc.GetCode(err) == rpc.NoSpace || time.Since(start) > placementTimeout || backoff.Wait(ctx) != nil {
			return nodes, err
		}
	}
}

// createCopies runs create on all nodes at once, records the outcomes, and returns the first error.
func (c *copySet) createCopies(nodes []rpc.NodeID, create func(rpc.NodeID) error) (err error) {
	errs, endTimes := make([]error, len(nodes)), make([]time.Time, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			errs[index] = create(node)
			endTimes[index] = time.Now()
		})
	}
	group.Wait()
	if c.acknowledgedAt == nil {
		c.acknowledgedAt = map[rpc.NodeID]time.Time{}
	}
	for index, node := range nodes {
		if !slices.Contains(c.attempted, node) {
			c.attempted = append(c.attempted, node)
		}
		if errs[index] == nil {
			c.durable, c.acknowledgedAt[node] = append(c.durable, node), endTimes[index]
			continue
		}
		c.excluded = append(c.excluded, node)
		if err == nil {
			err = errs[index]
		}
	}
	return err
}

// needsRecheck reports whether the durable copy on node is old, or the node suspect.
func (c *copySet) needsRecheck(node rpc.NodeID) bool {
	acknowledgedAt := cmp.Or(c.acknowledgedAt[node], c.smallStoreTime)
	return !acknowledgedAt.IsZero() &&
		(time.Since(acknowledgedAt) > maxAcknowledgementAge || c.service.Member.GetTransport().IsSuspect(node))
}

// recheckCopies takes the copies out of durable that need a recheck and that their nodes no longer confirm.
// A node that has lost its disk meanwhile would restore the copy only after the write is confirmed.
func (c *copySet) recheckCopies(ctx context.Context) error {
	var early []rpc.NodeID
	c.durable = slices.DeleteFunc(c.durable, func(node rpc.NodeID) bool {
		isEarly := c.needsRecheck(node)
		if isEarly {
			early = append(early, node)
		}
		return isEarly
	})
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	return c.createCopies(early, func(node rpc.NodeID) error {
		results, err := c.service.Blobs.CheckCopies(ctx, node, []*blobpb.WriteID{c.ticket.ID}, false)
		return errors.Join(append(results, err)...)
	})
}

// replicateMissing completes the set from the durable copies, after a node failed during a transfer.
// If those turn out to be absent or corrupt, it leaves durable empty.
func (c *copySet) replicateMissing(ctx context.Context, size int64, checksum uint64) (*blobpb.Blob, error) {
	defer func() { c.excluded = nil }() // A later attempt may use any node.
	var replicationErr error
	var exhaustedAt time.Time
	var backoff retry.Backoff
	for {
		if err := c.recheckCopies(ctx); err != nil && len(c.durable) == 0 {
			return nil, newStoreError(err)
		}
		if complete := c.getCompleteBlob(size, checksum); complete != nil {
			return complete, nil
		}
		nodes, err := c.chooseNodes(size, c.durable)
		if err != nil && rpc.GetCode(err) != rpc.NoSpace {
			if exhaustedAt.IsZero() {
				exhaustedAt = time.Now()
			}
			if time.Since(exhaustedAt) <= placementTimeout && backoff.Wait(ctx) == nil {
				c.excluded = nil // A node that failed during the transfer may have restarted since.
				continue
			}
		}
		// Placement has run out of nodes because none could fetch the source, which is no outage of a site.
		if rpc.GetCode(err) == rpc.SiteUnreachable && replicationErr != nil && c.areDataSitesReachable() {
			return nil, rpc.Errorf(rpc.NotReady, "no storage node could replicate the blob: %w", replicationErr)
		}
		if err != nil {
			return nil, err
		}
		source := c.newBlob(size, checksum, c.durable)
		replicationErr = c.createCopies(nodes, func(node rpc.NodeID) error {
			return c.service.Blobs.ReplicateWithReserve(ctx, node, c.ticket.ID, source, c.getMinFreeBytes(node))
		})
		if isSourceGone(replicationErr) {
			c.durable = nil
			return nil, newStoreError(replicationErr)
		}
		if replicationErr != nil {
			c.service.logger.Warn("replacement copy failed", "error", replicationErr)
		}
		if ctx.Err() != nil {
			return nil, rpc.Errorf(rpc.Unreachable, "replicate %d bytes: %w", size, ctx.Err())
		}
	}
}

func (c *copySet) areDataSitesReachable() bool {
	member := c.service.Member
	return !slices.ContainsFunc(member.GetMap().GetDataSites(), func(site string) bool { return !member.IsSiteReachable(site) })
}

// getCompleteBlob returns the blob if every data site has its durable copies, and otherwise nil.
func (c *copySet) getCompleteBlob(size int64, checksum uint64) *blobpb.Blob {
	nodes, complete := c.selectBySite(c.durable)
	if !complete {
		return nil
	}
	return c.newBlob(size, checksum, nodes)
}

func (c *copySet) newBlob(size int64, checksum uint64, nodes []rpc.NodeID) *blobpb.Blob {
	copies := make([]*blobpb.Copy, len(nodes))
	for index, node := range nodes {
		copies[index] = &blobpb.Copy{Node: uint32(node), Id: c.ticket.ID}
	}
	return &blobpb.Blob{Id: c.ticket.ID, Size: size, Checksum: checksum, Copies: copies}
}

// close closes the ticket and deletes the copies that no proposal has named.
func (c *copySet) close() {
	for _, node := range c.attempted {
		if !slices.ContainsFunc(c.proposed, func(named *blobpb.Copy) bool { return named.Node == uint32(node) }) {
			c.service.discardCopies(node, c.ticket.ID)
		}
	}
	c.attempted = nil
	c.ticket.Close()
}

// discardCopies deletes copies in the background. Any that it misses are collected as orphans.
func (s *Service) discardCopies(node rpc.NodeID, ids ...*blobpb.WriteID) {
	if s.Member.GetTransport().IsSuspect(node) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), RequestTimeout)
		defer cancel()
		_ = s.Blobs.DeleteCopies(ctx, node, ids)
	}()
}
