package object

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxConcurrentReplacements bounds the transfers of one call of ReplaceLostCopies.
const maxConcurrentReplacements = 64

// ReplaceLostCopies replaces the copies of writers that have been lost since StoreCopies, and updates the blobs that it has
// returned. It sends nothing if all copies are recent. After a transient error it may be called again if all writers CanRetryCommit.
func (s *Service) ReplaceLostCopies(ctx context.Context, writers []*Writer) error {
	s.dropLostCopies(ctx, writers)
	// An error only keeps further relocations from starting: a cancelled one would drop the copies that it is checking.
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReplacements)
	for _, w := range writers {
		isLost := func(stored *blobpb.Copy) bool { return !slices.Contains(w.copies.durable, rpc.NodeID(stored.Node)) }
		if !slices.ContainsFunc(w.stored.Copies, isLost) {
			continue
		}
		group.Go(func() error {
			err := groupCtx.Err()
			if err == nil {
				err = w.copies.relocateBlob(ctx, w.stored)
			}
			if len(w.copies.durable) == 0 {
				w.err = err
			}
			return err
		})
	}
	return group.Wait()
}

// dropLostCopies is recheckCopies with one call to each node for all writers. A node that is only slow keeps its
// copies, because replacing thousands would add to the load that has delayed it.
func (s *Service) dropLostCopies(ctx context.Context, writers []*Writer) {
	transport, setsByNode := s.Member.GetTransport(), map[rpc.NodeID][]*copySet{}
	for _, w := range writers {
		for _, node := range w.copies.durable {
			if node != transport.Self().ID && w.copies.needsRecheck(node) {
				setsByNode[node] = append(setsByNode[node], &w.copies)
			}
		}
	}
	if len(setsByNode) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for node, sets := range setsByNode {
		group.Go(func() {
			ids := make([]*blobpb.WriteID, len(sets))
			for index, c := range sets {
				ids[index] = c.ticket.ID
			}
			results, err := s.Blobs.CheckCopies(ctx, node, ids, false)
			if err != nil && s.Member.IsStoreLive(node) && !transport.HasFailed(node) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, c := range sets {
				if err != nil || results[index] != nil {
					c.durable = slices.DeleteFunc(c.durable, func(other rpc.NodeID) bool { return other == node })
				}
			}
		})
	}
	group.Wait()
}
