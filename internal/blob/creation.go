package blob

// A storage node stores its tasks' outputs on other nodes, and chooses their IDs. So that it cannot destroy
// a copy by writing under that ID, its requests never replace one, and two callers never write one ID at once.

import (
	"context"
	"sync"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// creationTable holds the copies that requests are creating.
type creationTable struct {
	mutex     sync.Mutex
	creations map[key]creation
}

type creation struct {
	caller       rpc.NodeID
	requestCount int
}

// beginCreation must be followed by endCreation if it succeeds.
func (t *creationTable) beginCreation(k key, caller rpc.NodeID) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.creations[k]
	if current.requestCount > 0 && current.caller != caller {
		return rpc.Errorf(rpc.NotReady, "another node is writing copy %v", k)
	}
	t.creations[k] = creation{caller, current.requestCount + 1}
	return nil
}

func (t *creationTable) endCreation(k key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.creations[k]; current.requestCount > 1 {
		t.creations[k] = creation{current.caller, current.requestCount - 1}
	} else {
		delete(t.creations, k)
	}
}

// confirmExistingCopy answers a request to create an indexed copy, which succeeds if it is a resend.
func (s *server) confirmExistingCopy(ctx context.Context, id *blobpb.WriteID, sum uint64) error {
	if s.store.hasCopy(ctx, id, sum) {
		return nil
	}
	return rpc.Errorf(rpc.NotReady, "copy %v exists, and is damaged or lacks checksum %016x", makeKey(id), sum)
}

// createCopy runs create, which stores copy id with checksum sum. Only the control plane and the node itself may
// replace a copy.
func (s *server) createCopy(
	ctx context.Context, caller rpc.NodeID, id *blobpb.WriteID, sum uint64, create func() error,
) error {
	if err := s.creations.beginCreation(makeKey(id), caller); err != nil {
		return err
	}
	defer s.creations.endCreation(makeKey(id))
	if !rpc.IsControlPlaneCaller(ctx) && s.store.IsIndexed(id) {
		return s.confirmExistingCopy(ctx, id, sum)
	}
	return create()
}

// startPuts is Store.startPuts that replaces no copy, whoever calls.
func (s *server) startPuts(caller rpc.NodeID, copies []*blobpb.SmallCopy, done func(index int, err error)) {
	newCopies, indexes := make([]*blobpb.SmallCopy, 0, len(copies)), make([]int, 0, len(copies))
	finish := func(index int, err error) {
		s.creations.endCreation(makeKey(copies[index].Id))
		done(index, err)
	}
	for index, c := range copies {
		if err := s.creations.beginCreation(makeKey(c.Id), caller); err != nil {
			done(index, err)
		} else if s.store.IsIndexed(c.Id) {
			go func() { finish(index, s.confirmExistingCopy(s.store.ctx, c.Id, c.Checksum)) }()
		} else {
			if c.IsProvisional {
				s.refusals.addProvisional(makeKey(c.Id))
			}
			newCopies, indexes = append(newCopies, c), append(indexes, index)
		}
	}
	s.store.startPuts(newCopies, func(position int, err error) { finish(indexes[position], err) })
}
