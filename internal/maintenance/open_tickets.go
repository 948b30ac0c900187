package maintenance

// A write may link a copy hours after its acknowledgement, as when a task's result waits for a key. If the store has lost
// the copy meanwhile, a reconciliation finds no record of it. So each reconciliation also takes the tickets that are open
// when it starts, and the node polls each until it is decided. See journal/bugs/n1140-waiting-result-lost-a-copy.md.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	minTicketPollInterval = 500 * time.Millisecond
	// clusterTicketsPerSecond is the shards' load if all storage nodes poll at once.
	clusterTicketsPerSecond = clusterRowsPerSecond / routineRateDivisor
)

// openTicketSet is safe for concurrent use. The writers' tables bound its size.
type openTicketSet struct {
	mutex sync.Mutex
	ids   map[copyKey]*blobpb.WriteID
	// wake is notified of added tickets.
	wake chan struct{}
}

// replaceTickets drops the shard's earlier tickets: a restored shard never decides those of a writer that it has forgotten.
func (s *openTicketSet) replaceTickets(shardID uint32, ids []*blobpb.WriteID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.ids, func(key copyKey, _ *blobpb.WriteID) bool { return key.shard == shardID })
	for _, id := range ids {
		if s.ids == nil {
			s.ids = map[copyKey]*blobpb.WriteID{}
		}
		s.ids[makeCopyKey(id)] = id
		wait.Notify(s.wake)
	}
}

func (s *openTicketSet) removeTicket(id *blobpb.WriteID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.ids, makeCopyKey(id)); len(s.ids) == 0 {
		s.ids = nil
	}
}

func (s *openTicketSet) listTickets() []*blobpb.WriteID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.ids))
}

// watchOpenTickets adds the shard's open tickets under which the store has no intact copy. It cannot tell which of them had one.
func (w *storageWorker) watchOpenTickets(ctx context.Context, shardID uint32) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	ids, err := w.objects.Metadata.ListOpenTickets(ctx, shardID)
	if err == nil {
		isStored := func(id *blobpb.WriteID) bool { return w.store.CheckCopy(ctx, id, false) == nil }
		w.openTickets.replaceTickets(shardID, slices.DeleteFunc(ids, isStored))
	}
	return err
}

func (w *storageWorker) getTicketPollInterval() time.Duration {
	ticketCount := len(w.openTickets.listTickets())
	if ticketCount == 0 {
		return idleRepairInterval
	}
	return max(w.scaleInterval(minTicketPollInterval)(), time.Duration(ticketCount*w.countStorageNodes())*time.Second/clusterTicketsPerSecond)
}

// checkOpenTickets drops the decided tickets, and queues the repair of each copy that one has linked and the store lacks.
// A shard that does not answer keeps no other shard's tickets undecided.
func (w *storageWorker) checkOpenTickets(ctx context.Context) error {
	copiesByShard := map[uint32][]*blobpb.Copy{}
	for _, id := range w.openTickets.listTickets() {
		copiesByShard[id.Shard] = append(copiesByShard[id.Shard], w.makeLocalCopy(id))
	}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	var queries errgroup.Group
	for _, copies := range copiesByShard {
		queries.Go(func() error {
			statuses, err := w.objects.Metadata.ClassifyCopiesByMajority(ctx, copies)
			if err != nil {
				return err
			}
			for index, status := range statuses {
				id := copies[index].Id
				if status == metadatapb.CopyStatus_COPY_STATUS_REFERENCED && blob.IsDamage(w.store.CheckCopy(ctx, id, false)) {
					w.queueRepair(id)
				}
				if status != metadatapb.CopyStatus_COPY_STATUS_UNDECIDED {
					w.openTickets.removeTicket(id)
				}
			}
			return nil
		})
	}
	return queries.Wait()
}
