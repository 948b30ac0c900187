package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// membershipDelay is how long a leader must have seen the same desired voters before it acts.
// It gives a leader with an old cluster map the time to receive the current one.
// It also separates two changes, and so must exceed promiseDuration.
const membershipDelay = time.Second

func newConfChange(changeType raftpb.ConfChangeType, id uint64) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(id)}
}

// planMembershipChange returns the next single change toward desired, or nil. A new replica
// catches up as a learner, and no voter is removed before all desired ones are voters, unless a learner replaces it; see joint.go.
func planMembershipChange(current *consensuspb.Membership, desired []uint64, leader rpc.NodeID, isCaughtUp func(rpc.NodeID) bool) *raftpb.ConfChange {
	for _, id := range current.Learners {
		if !slices.Contains(desired, id) {
			return newConfChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	isWaiting := false
	for _, id := range desired {
		switch {
		case slices.Contains(current.Voters, id):
		case !slices.Contains(current.Learners, id):
			return newConfChange(raftpb.ConfChangeAddLearnerNode, id)
		case isCaughtUp(rpc.NodeID(id)):
			return newConfChange(raftpb.ConfChangeAddNode, id)
		default:
			isWaiting = true
		}
	}
	if isWaiting {
		return nil
	}
	for _, id := range current.Voters {
		// A leader that is to be removed transfers leadership first; see rankVoters.
		if slices.Contains(desired, id) || rpc.NodeID(id) == leader {
			continue
		}
		remainingLiveCount := 0
		for _, other := range current.Voters {
			if other != id && (rpc.NodeID(other) == leader || isCaughtUp(rpc.NodeID(other))) {
				remainingLiveCount++
			}
		}
		if remainingLiveCount > (len(current.Voters)-1)/2 {
			return newConfChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	return nil
}

// applyMembershipChange returns the membership after the change in the entry at index.
func applyMembershipChange(current *consensuspb.Membership, change *raftpb.ConfChange, index uint64) *consensuspb.Membership {
	id := change.GetNodeId()
	update := func(ids []uint64, addedBy raftpb.ConfChangeType) []uint64 {
		ids = slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id || other == current.OutgoingVoter })
		if change.GetType() == addedBy {
			ids = append(ids, id)
			slices.Sort(ids)
		}
		return ids
	}
	next := &consensuspb.Membership{
		Index:    index,
		Voters:   update(current.Voters, raftpb.ConfChangeAddNode),
		Learners: update(current.Learners, raftpb.ConfChangeAddLearnerNode),
	}
	if next.OutgoingVoter = getReplacedVoter(change); next.OutgoingVoter != 0 {
		next.IncomingVoter = id
	}
	return next
}

// computeMembership returns the membership after the entries up to lastIndex. If the database is behind the log, that is the applied one.
func (r *replica) computeMembership(lastIndex uint64) (*consensuspb.Membership, error) {
	membership := r.membership
	for index := r.log.appliedIndex + 1; index <= min(lastIndex, r.log.lastChangeIndex) && !r.needsSnapshot(); index++ {
		if entry := r.log.getEntry(index); entry.GetType() != raftpb.EntryNormal {
			change, err := decodeMembershipChange(membership, entry)
			if err != nil {
				return membership, fmt.Errorf("decode entry %d: %w", index, err)
			}
			membership = applyMembershipChange(membership, change, index)
		}
	}
	return membership, nil
}

func (r *replica) reconcileMembership(isCaughtUp func(rpc.NodeID) bool) {
	if desired := r.group.getDesiredVoters(); !slices.Equal(desired, r.desiredVoters) {
		r.desiredVoters, r.desiredSince = desired, r.loop.now
	}
	if len(r.desiredVoters) == 0 || r.loop.now-r.desiredSince < membershipDelay {
		return
	}
	// The library refuses a change while another is unapplied. The next tick plans again.
	if outgoing := rpc.NodeID(r.membership.OutgoingVoter); outgoing != 0 {
		if outgoing != r.self {
			_ = r.node.ProposeConfChange(&raftpb.ConfChangeV2{})
		}
	} else if change := planMembershipChange(r.membership, r.desiredVoters, r.self, isCaughtUp); change != nil {
		if replaced := r.findReplacedVoter(change.GetNodeId(), isCaughtUp); replaced != 0 && change.GetType() == raftpb.ConfChangeAddNode {
			change.Context = binary.AppendUvarint(nil, replaced)
		}
		_ = r.node.ProposeConfChange(change)
	}
}
