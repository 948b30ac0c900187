package consensus

// An error of the state machine may come from this replica's database, or from a bug that every replica meets at the same
// entry. Discarding the database repairs the first, and after the second no database would be left. So a replica discards
// it only once a peer has applied that entry. Otherwise it stops, and a corrected binary continues from it.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// peerApplyTimeout bounds the wait for a peer to apply an entry that has failed here.
const peerApplyTimeout = 5 * time.Second

// errLoadRejected marks an error of StateMachine.Load that no damaged file explains.
var errLoadRejected = errors.New("the state machine rejects an undamaged database")

// confirmAppliedMethod succeeds if the host's replica of the mark's group is in service, and its database includes the mark's index, in its epoch.
var confirmAppliedMethod = rpc.NewMethod[consensuspb.Mark, rpc.Empty]("consensus.confirmApplied", rpc.Control)

func (h *Host) confirmApplied(_ context.Context, _ rpc.NodeID, entry *consensuspb.Mark) (*rpc.Empty, error) {
	if g := h.getGroup(GroupID(entry.Group)); g != nil && g.GetStatus().Failure == nil && GetEpoch(g.GetStatus().Term) >= GetEpoch(entry.Term) && g.store.appliedIndex.Load() >= entry.Index {
		return &rpc.Empty{}, nil
	}
	return nil, rpc.Errorf(rpc.NotReady, "node %s has not applied entry %d of group %d", h.self.Name, entry.Index, entry.Group)
}

// handleApplyError marks d as damaged if cause is local. Otherwise it returns an error.
func (a *applier) handleApplyError(d *database, cause error) error {
	if d.damage.Load() != nil {
		return nil
	}
	// The state machine's memory may be ahead of the database.
	d.cancel()
	if isEnvironmentError(cause) {
		return cause
	}
	if !a.group.waitForPeerToApply(a.group.ctx, a.state.membership.Voters, a.lastAttempted) {
		return fmt.Errorf("%w; no peer has applied that entry either, so the database is kept", cause)
	}
	d.reportDamage(cause)
	return nil
}

func (g *Group) waitForPeerToApply(ctx context.Context, voters []uint64, entry entryID) bool {
	ctx, cancel := context.WithTimeout(ctx, peerApplyTimeout)
	defer cancel()
	confirmed := make(chan struct{}, 1)
	request := &consensuspb.Mark{Group: uint32(g.config.ID), Term: entry.term, Index: entry.index}
	for {
		for _, peer := range slices.Concat(voters, g.getDesiredVoters()) {
			confirmAppliedMethod.Start(g.host.config.Transport, rpc.NodeID(peer), request, func(_ *rpc.Empty, err error) {
				if err == nil {
					wait.Notify(confirmed)
				}
			})
		}
		select {
		case <-confirmed:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(heartbeatInterval):
		}
	}
}
