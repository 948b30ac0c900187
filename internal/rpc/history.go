package rpc

// After a forced recovery on one side of a partition and a site removal on the other, each half has confirmed writes
// that the other lacks. Any message between them could do harm: Raft would replace one half's state, each half's
// repair would delete the other's copies, and a gateway could read from either. So they do not connect at all.

import (
	"context"
	"errors"
	"fmt"
)

var errDiverged = errors.New("the sites have diverged")

// History identifies the cluster history that a node follows.
type History struct {
	// SoleSite is the data site that confirms writes alone, or "" while both do.
	SoleSite string
	// Epoch changes with each forced recovery of the control group.
	Epoch uint64
	// PlacementEpoch grows with each change of the data sites. It and the following fields are 0 without a SoleSite.
	PlacementEpoch uint64
	// ReturnEpoch and ReturnPlacementEpoch are Epoch and PlacementEpoch at the last completed return of a site, or 0.
	ReturnEpoch, ReturnPlacementEpoch uint64
}

// supersedes reports whether other precedes a site's return in h, after which both sites had every write that other has confirmed.
func (h History) supersedes(other History) bool {
	return other.Epoch == h.ReturnEpoch && other.PlacementEpoch < h.ReturnPlacementEpoch
}

// checkCompatible accepts a peer of the same epoch: Raft orders both states, so one of them is merely old.
func (h History) checkCompatible(peer greeting) error {
	if other := peer.History; h.SoleSite != "" && other.SoleSite != "" && h.SoleSite != other.SoleSite && h.Epoch != other.Epoch &&
		!h.supersedes(other) && !other.supersedes(h) {
		return fmt.Errorf("%w: peer %s belongs to a cluster that confirms writes in site %q alone, and this node to one that does so in site %q",
			errDiverged, peer.Peer.Name, other.SoleSite, h.SoleSite)
	}
	return nil
}

// historyPeriod is a History, and the lifetime of the connections to other sites that were checked against it.
type historyPeriod struct {
	History
	ctx    context.Context
	cancel context.CancelFunc
}

// SetHistory sets what handshakes compare. A change that can make a peer incompatible closes the
// connections to other sites, so that they are checked again. Calls must not overlap.
func (t *Transport) SetHistory(history History) {
	previous := t.history.Load()
	next := &historyPeriod{history, previous.ctx, previous.cancel}
	if history != previous.History && history.SoleSite != "" {
		next.ctx, next.cancel = context.WithCancel(context.Background())
		defer previous.cancel()
	}
	t.history.Store(next)
}

// GetHistory returns the last argument of SetHistory.
func (t *Transport) GetHistory() History { return t.history.Load().History }

// IsDiverged reports whether the last connection to id was refused because it follows another history.
func (t *Transport) IsDiverged(id NodeID) bool {
	state := t.getPeerState(id)
	return state != nil && state.isDiverged.Load()
}

// closeWithPeriod closes a stream to another site when period ends. The caller calls stop once the stream has ended.
func (t *Transport) closeWithPeriod(period *historyPeriod, s *stream, peer Peer) (stop func() bool) {
	if peer.Site == t.config.Self.Site {
		return func() bool { return false }
	}
	return context.AfterFunc(period.ctx, func() { _ = s.socket.Close() })
}
