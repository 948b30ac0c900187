package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (r *replica) handleReady() {
	for r.node.HasReady() {
		ready := r.node.Ready()
		r.observeLeader()
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.appendToLog(message)
			case raft.LocalApplyThread:
				if !r.needsSnapshot() {
					r.committedEntries = append(r.committedEntries, message.Entries...)
				}
			default:
				r.sendMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			r.receiveReadIndex(state)
		}
	}
}

// submitCommitted passes the committed entries to the applier. A replica that nobody waits for does so once in
// a tick, so that under load three replicas of five apply large batches and wake up rarely.
func (r *replica) submitCommitted() {
	isAwaited := r.isLeader() || r.isHolder() || len(r.sent) > 0 || len(r.reads) > 0
	if len(r.committedEntries) == 0 || !isAwaited && r.loop.now < r.nextApplyTime && r.log.countBytesAfter(r.log.appliedIndex) < applyBatchBytes {
		return
	}
	task := applyTask{generation: r.generation, entries: r.committedEntries, isBackground: !isAwaited && !r.isLagging}
	if isAwaited {
		task.round = r.loop.joinApplyRound(r.loop.events.Ready)
	}
	r.group.applier.tasks.Push(task)
	r.committedEntries, r.nextApplyTime = nil, r.loop.now+tickInterval
}

// appendToLog handles a MsgStorageAppend. A change of the commit index alone is not written.
func (r *replica) appendToLog(message *raftpb.Message) {
	log := r.log
	mustWrite := len(message.Entries) > 0
	if message.Term != nil {
		mustWrite = mustWrite || message.GetTerm() != log.term || message.GetVote() != log.vote
		log.term, log.vote, log.commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	previousIndex := log.getLastIndex()
	if len(message.Entries) > 0 {
		previousIndex = message.Entries[0].GetIndex() - 1
		log.replaceAfter(previousIndex, message.Entries)
	}
	responses := message.Responses
	if last := len(responses) - 1; last >= 0 && responses[last].GetType() == raftpb.MsgStorageAppendResp {
		// This response only tells the library that it can read the entries from memoryLog. Delivering
		// it now lets a committed entry be applied before the local sync. Votes and acknowledgements,
		// the leader's own included, wait for the sync.
		r.step(responses[last])
		responses = responses[:last]
	}
	switch {
	case mustWrite:
		r.write(log.buildRecord(previousIndex), responses)
	case r.pendingWriteCount == 0:
		r.releaseResponses(responses)
	case len(responses) > 0 && !r.loop.isDiskStalled():
		// Behind a stalled log, each would retain its request's packet. Raft recovers from their loss.
		r.write(nil, responses)
	}
}

func (r *replica) write(record *consensuspb.LogRecord, responses []*raftpb.Message) {
	r.pendingWriteCount++
	r.loop.write(record, func(_ uint64, err error) {
		r.pendingWriteCount--
		if err == nil && r.status.Failure == nil {
			r.activate()
			r.releaseResponses(responses)
		}
	})
}

// releaseResponses delivers the votes and acknowledgements that are now durable.
func (r *replica) releaseResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == uint64(r.self) {
			if isAcknowledgement(response) && response.GetTerm() == r.status.Term {
				r.syncedIndex = response.GetIndex()
			}
			r.step(response)
			continue
		}
		r.sendMessage(response)
		if id := (entryID{term: response.GetTerm(), index: response.GetIndex()}); isAcknowledgement(response) && r.acknowledged.isBehind(id) {
			r.acknowledged = id
		}
	}
}

func isAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// finishApply handles the applier's report on consecutive entries.
func (r *replica) finishApply(report applyReport) {
	if len(report.changes) > 0 {
		r.applyChangesToNode(report.changes)
		r.setMembership(report.membership)
		// Leases rely on the delay until the next change; see lease.go.
		r.desiredSince = r.loop.now
		r.group.logger.Info("membership changed", "voters", r.status.Voters, "learners", r.status.Learners)
	}
	last := report.entries[len(report.entries)-1]
	r.log.appliedIndex, r.lastApplyProgress, r.status.HaltReason = last.GetIndex(), r.loop.now, report.haltReason
	r.step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(uint64(r.self)), Entries: report.entries,
	})
	r.resolveProposals(report.outcomes, last.GetTerm())
}

// finishReplacement continues with a database that a snapshot or an empty one has replaced.
func (r *replica) finishReplacement(generation uint64, state appliedState) {
	r.generation = generation
	if state.discardReason == nil {
		r.status.SnapshotCount++
	}
	// The results of the skipped entries are unknown.
	r.failProposals(func(*proposalBatch) error { return r.group.newRecoveringError() })
	r.restartNode(state)
}

func (r *replica) setMembership(membership *consensuspb.Membership) {
	r.membership = membership
	r.status.Voters, r.status.Learners = rpc.ConvertIDs[rpc.NodeID](membership.Voters), rpc.ConvertIDs[rpc.NodeID](membership.Learners)
}

// compactLog releases the applied entries that no replica needs, and those beyond the retention limit.
func (r *replica) compactLog() {
	const (
		minimumRetentionDivisor = 32
		// A leader keeps more for a live replica that is slow, or is fetching a snapshot.
		catchUpRetentionFactor = 16
	)
	limit := r.group.host.config.RetainedLogBytes
	index := min(r.replicatedIndex, r.log.findSuffix(limit/minimumRetentionDivisor))
	index = max(index, r.log.findSuffix(limit))
	if r.isLeader() {
		index = min(index, max(r.liveReplicatedIndex, r.log.findSuffix(limit*catchUpRetentionFactor)))
	}
	r.log.compact(min(index, r.log.getStoredIndex()))
}
