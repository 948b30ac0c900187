package consensus

// A leader may fail when only a removed voter knows that its removal is committed. That replica does not campaign, and the others
// still need its vote, which it refuses if its log is the longest. So its refusal names its last committed entry. The most current
// of the remaining voters has that entry, commits it, and campaigns in the new membership.

import "github.com/mobula-store/mobula/internal/consensus/consensuspb"

// attachCommittedEntry takes a MsgPreVoteResp. The library ignores the two fields, and so does format version 4.
func (r *replica) attachCommittedEntry(response *consensuspb.Message) {
	if response.Reject && !r.isVoter(r.self) {
		committed := r.log.getID(r.log.commit)
		response.LogTerm, response.Commit = committed.term, committed.index
	}
}

// commitAttachedEntry takes a MsgPreVoteResp.
func (r *replica) commitAttachedEntry(response *consensuspb.Message) {
	if response.LogTerm == 0 {
		return
	}
	// The log must reflect the messages that were stepped earlier in this iteration.
	r.handleReady()
	r.observeLeader()
	if r.status.Leader == 0 && response.Commit > r.log.commit && r.log.contains(entryID{term: response.LogTerm, index: response.Commit}) {
		// A leader below the sender's term may lack the entry, so that term is adopted too.
		r.advanceCommit(max(r.status.Term, response.Term), response.Commit)
	}
}
