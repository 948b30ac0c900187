package object

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxConcurrentRelocations bounds the sources that one node fetches at a time.
const maxConcurrentRelocations = 4

// composeBlob creates the concatenation of sources on the nodes that hold most of their bytes.
// The error is Absent or Corrupt if a source is, for example because it has been collected.
func (c *copySet) composeBlob(ctx context.Context, sources []*blobpb.Blob) (*blobpb.Blob, error) {
	var size int64
	var sum uint64
	heldBytes := map[rpc.NodeID]int64{}
	for _, source := range sources {
		size, sum = size+source.Size, checksum.CRC64NVME.Combine(sum, source.Checksum, source.Size)
		for _, stored := range source.Copies {
			heldBytes[rpc.NodeID(stored.Node)] += source.Size
		}
	}
	holders := slices.SortedFunc(maps.Keys(heldBytes), func(a, b rpc.NodeID) int { return cmp.Compare(heldBytes[b], heldBytes[a]) })

	ctx, cancel := withTransferTimeout(ctx, size, c.reachesStorageNodes)
	defer cancel()
	var composeErr error
	label := c.getLabel()
	for len(c.durable) == 0 {
		preferred := c.selectPreferred(holders)
		nodes, err := c.waitForNodes(ctx, size, preferred)
		if err != nil {
			return nil, cmp.Or(composeErr, err)
		}
		composeErr = c.createCopies(append(nodes, preferred...), func(node rpc.NodeID) error { return c.composeOnNode(ctx, node, sources, sum, label) })
		if len(c.durable) == 0 && (!rpc.IsTransient(composeErr) || len(preferred) == 0) {
			return nil, composeErr
		}
	}
	stored, err := c.replicateMissing(ctx, size, sum)
	if err == nil {
		c.proposed = stored.Copies
	}
	return stored, err
}

func (c *copySet) composeOnNode(ctx context.Context, node rpc.NodeID, sources []*blobpb.Blob, sum uint64, label []byte) error {
	ids := make([]*blobpb.WriteID, len(sources))
	for index, source := range sources {
		for _, stored := range source.Copies {
			if stored.Node == uint32(node) {
				ids[index] = stored.Id
			}
		}
	}
	for checked := false; ; checked = true {
		request := &blobpb.ComposeRequest{Id: c.ticket.ID, Sources: ids, Checksum: sum, Label: label, IsSourceTemporary: len(ids) > 0 && ids[0] == nil}
		release, err := c.relocateSources(ctx, node, sources, ids)
		defer release()
		if err != nil {
			return err
		}
		err = c.service.Blobs.SendComposition(ctx, node, request)
		if checked || !isSourceGone(err) {
			return err
		}
		// The node has lost copies that the records name: find them, and fetch them too.
		results, err := c.service.Blobs.CheckCopies(ctx, node, ids, false)
		if err != nil {
			return err
		}
		for index, result := range results {
			if result != nil {
				ids[index] = nil
			}
		}
	}
}

// relocateSources gives node a temporary copy of each source whose ID is nil, and fills that ID in.
func (c *copySet) relocateSources(ctx context.Context, node rpc.NodeID, sources []*blobpb.Blob, ids []*blobpb.WriteID) (release func(), err error) {
	var temporaries []*blobpb.WriteID
	var closeTickets []func()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRelocations)
	for index, source := range sources {
		if ids[index] == nil {
			ticket := c.service.Metadata.OpenTicket(c.ticket.ID.Shard)
			ids[index], temporaries, closeTickets = ticket.ID, append(temporaries, ticket.ID), append(closeTickets, ticket.Close)
			group.Go(func() error { return c.service.Blobs.Replicate(ctx, node, ticket.ID, source) })
		}
	}
	return func() {
		if len(temporaries) > 0 {
			c.service.discardCopies(node, temporaries...)
		}
		for _, closeTicket := range closeTickets {
			closeTicket()
		}
	}, group.Wait()
}

// isSourceGone reports whether composeBlob failed in a way that newer records may explain.
func isSourceGone(err error) bool { return blob.IsDamage(err) }
