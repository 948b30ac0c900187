package consensus

// Marks trail the log, so a group whose disks have returned to a moment after every mark elects a leader as if it were
// intact. Two rules keep what is left of the lost entries.
//
//   - A replica is unverified from its start until replicas that have kept running confirm it. A leader that counted the vote
//     of an unverified replica starts its term with a gap nonce. Storage nodes then keep their copies, as after a restore.
//   - A replica that has committed an entry which its leader lacks takes no entry or snapshot from that leader, and halts the group.
//
// test/model/rollback.pml models this file.

import (
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

type rollbackEvidence struct {
	isVerified bool
	// The leader of conflictTerm lacks the committed entry conflictEntry.
	conflictTerm  uint64
	conflictEntry entryID
}

// isGapNonce selects the even nonces, because those of format version 2 are odd.
func isGapNonce(nonce uint64) bool { return nonce%2 == 0 }

// generateNonce returns the nonce, never 0, of the term that this replica has just won.
func (r *replica) generateNonce() uint64 {
	hasGap := !r.isVerified
	for _, p := range r.peers {
		hasGap = hasGap || p.isUnverified && p.voteTerm == r.status.Term
	}
	if hasGap {
		return rand.Uint64()&^1 | 2
	}
	return rand.Uint64() | 1
}

// isConfirmedByPeers reports whether the probe has a reply of a verified and caught-up replica from every majority that this one can have been part of.
func (r *replica) isConfirmedByPeers() bool {
	_, _, membership := r.recoveryProbe.summarize(r.buildProbeReply())
	peerCount, otherCount := 0, 0
	for _, voter := range membership.Voters {
		if id := rpc.NodeID(voter); id != r.self {
			if peerCount++; r.recoveryProbe[id] == nil || r.recoveryProbe[id].BehindProbe || r.getPeer(id).isUnverified {
				otherCount++
			}
		}
	}
	return otherCount < countMajorityPeers(membership, peerCount)
}

func (r *replica) tickRollbackEvidence() {
	// The nonce is the second entry of a term. Once it is committed, the history records any gap.
	// An old disk may have that nonce too, so the log must also reach the entries that the leader has confirmed.
	r.isVerified = r.isVerified || r.status.Leader != 0 && r.log.getID(r.log.commit-1).term == r.status.Term && r.log.getLastIndex() >= r.siteIndex
	if r.hasConflict() {
		r.requestHalt(describeLoss(r.group.host.self.Name, r.conflictEntry))
	}
}

func (r *replica) hasConflict() bool { return r.conflictTerm != 0 && r.conflictTerm >= r.status.Term }

func (r *replica) recordConflict(term uint64, entry entryID) {
	if r.conflictTerm != term {
		r.conflictTerm, r.conflictEntry = term, entry
		r.group.logger.Error("the leader lacks an entry that this replica has committed; its log and database are kept", "term", term, "index", entry.index)
	}
}

// detectConflict reports whether the leader that sent an append or a snapshot message is known to lack a committed entry.
func (r *replica) detectConflict(message *consensuspb.Message) bool {
	committed := r.log.getID(r.log.commit)
	if message.Index <= committed.index {
		// Terms never decrease along a log.
		term := message.LogTerm
		if count := min(committed.index-message.Index, uint64(len(message.Entries))); count > 0 {
			term = message.Entries[count-1].Term
		}
		if term > committed.term {
			r.recordConflict(message.Term, committed)
		}
	}
	return r.conflictTerm == message.Term
}

// checkSnapshotHistory fails if the downloaded database, whose applied state is state, lacks an entry that the present one has applied.
func (g *Group) checkSnapshotHistory(downloaded pebble.Reader, state appliedState) error {
	var own appliedState
	err := g.store.view(0, func(database *pebble.DB) (err error) {
		own, err = g.store.readAppliedState(database)
		return err
	})
	if err != nil || own.index > state.index || GetEpoch(own.term) != GetEpoch(state.term) {
		return nil //nolint:nilerr // An unreadable database is no evidence, and the applier installs no older snapshot.
	}
	if isAdmitted, err := state.admitsMark(downloaded, &consensuspb.Mark{Term: own.term, Nonce: own.nonce, Index: own.index}); isAdmitted || err != nil {
		return err
	}
	g.post(func(r *replica) { r.recordConflict(r.status.Term, own.entryID) })
	return fmt.Errorf("the snapshot at index %d lacks applied entry %d", state.index, own.index)
}
