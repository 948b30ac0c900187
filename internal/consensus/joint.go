package consensus

// A group with two voters in each data site survives the loss of either, and one with a voter more or less does not. So a learner
// replaces a voter of its site through Raft's joint configuration, whose quorum is a majority of both the old and the new voters.
//
// Membership.Voters then lists both. Their number is even, so a majority of them is a joint quorum, which suffices for notices and leases.
// Probes must cover the smaller quorums too. Whichever change follows first removes the outgoing voter.

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// getReplacedVoter returns the voter that change replaces with its node, or 0.
func getReplacedVoter(change *raftpb.ConfChange) uint64 {
	id, _ := binary.Uvarint(change.Context)
	return id
}

// countMajorityPeers returns how many of its peerCount peers a replica needs for the smallest quorum of membership.
func countMajorityPeers(membership *consensuspb.Membership, peerCount int) int {
	if membership.GetOutgoingVoter() != 0 {
		return peerCount / 2
	}
	return (peerCount + 1) / 2
}

// isJointQuorum reports whether membership is a joint configuration, and ids include a majority of both its old and its new voters.
func isJointQuorum(membership *consensuspb.Membership, ids []uint64) bool {
	hasMajority := func(voters []uint64) bool {
		voterCount := len(voters)
		return 2*len(slices.DeleteFunc(voters, func(id uint64) bool { return !slices.Contains(ids, id) })) > voterCount
	}
	state := buildConfState(membership)
	return hasMajority(state.Voters) && hasMajority(state.VotersOutgoing)
}

// findReplacedVoter returns an undesired voter in the site of learner, preferably a lagging one, or 0 if there is none or the number of voters is even or 1.
func (r *replica) findReplacedVoter(learner uint64, isCaughtUp func(rpc.NodeID) bool) (replaced uint64) {
	if count := len(r.membership.Voters); count%2 == 0 || count == 1 {
		return 0
	}
	for _, id := range r.status.Voters {
		if !slices.Contains(r.desiredVoters, uint64(id)) && r.getSite(id) == r.getSite(rpc.NodeID(learner)) && (replaced == 0 || id != r.self && !isCaughtUp(id)) {
			replaced = uint64(id)
		}
	}
	return replaced
}

// decodeMembershipChange takes an entry that is not EntryNormal, and the membership before it.
func decodeMembershipChange(current *consensuspb.Membership, entry *raftpb.Entry) (*raftpb.ConfChange, error) {
	// The library leaves a joint configuration only with an empty ConfChangeV2.
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		return newConfChange(raftpb.ConfChangeRemoveNode, current.OutgoingVoter), nil
	}
	change := &raftpb.ConfChange{}
	return change, proto.Unmarshal(entry.Data, change)
}

// applyChangesToNode passes the changes that follow r.membership to the library.
func (r *replica) applyChangesToNode(changes []*raftpb.ConfChange) {
	outgoing := r.membership.OutgoingVoter
	for _, change := range changes {
		if outgoing != 0 {
			r.node.ApplyConfChange(&raftpb.ConfChangeV2{})
		}
		converted := change.AsV2()
		if outgoing = getReplacedVoter(change); outgoing != 0 {
			converted.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
			converted.Changes = append(converted.Changes, newConfChange(raftpb.ConfChangeRemoveNode, outgoing).AsV2().Changes...)
		}
		r.node.ApplyConfChange(converted)
	}
}

func buildConfState(membership *consensuspb.Membership) *raftpb.ConfState {
	listVotersExcept := func(excluded uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(membership.Voters), func(id uint64) bool { return id == excluded })
	}
	state := &raftpb.ConfState{Voters: listVotersExcept(membership.OutgoingVoter), Learners: slices.Clone(membership.Learners)}
	if membership.OutgoingVoter != 0 {
		state.VotersOutgoing = listVotersExcept(membership.IncomingVoter)
	}
	return raftpb.EnsureConfState(state)
}
