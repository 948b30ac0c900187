package consensus

// Recovery without a quorum. An operator's command suspends the surviving replicas, which fixes their
// logs, and promotes the most current one. That replica commits its whole log, followed by the removal
// of every other member, in a term of a new epoch. Ordinary membership changes then add replicas again.
//
// The lost replicas may be a majority of the old membership, and may return. Every envelope carries
// the epoch, and a replica takes no message from another one. A replica that hears of a later
// generation sets its state aside, as it may have diverged, and restarts empty in the new epoch.
//
//	term: generation (24 bits) | lineage (12 bits) | elections (28 bits)
//
// The epoch is the generation and the lineage. The lineage is random, so that two
// promotions from the same generation ignore each other instead of mixing their logs, until one has gained a second voter.
// A nonce does the same for two that have drawn the same lineage. announcement.go covers an interrupted promotion.
//
// A replica whose site has confirmed writes alone is superseded only from within that site: a recovery elsewhere lacks them.

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	electionBits = 28
	lineageBits  = 12
	// nonceRandomBits is the part of a recovery nonce below its base generation.
	nonceRandomBits = electionBits + lineageBits
	// lineageClassCount exceeds the number of voters, each of which draws its lineage from a residue class of its own.
	lineageClassCount = 8
	// suspensionTimeout returns a suspended replica to service if no promotion follows.
	suspensionTimeout = 15 * time.Second
)

// ErrResetRequired is the Failure of a replica after a forced recovery. Its owner calls ResetGroup and starts it again.
var ErrResetRequired = rpc.Errorf(rpc.NotReady, "replica restarts after a forced recovery")

// SplitTerm returns the number of forced recoveries before term, and the term within the last one.
func SplitTerm(term uint64) (generation, localTerm uint64) {
	return term >> (electionBits + lineageBits), term & (1<<electionBits - 1)
}

type forcedRecovery struct {
	suspensionDeadline time.Duration
	// supersedingTerm is the first term of the epoch that has replaced this replica's, or 0.
	supersedingTerm, supersedingNonce uint64
	// hasRestoredDatabase is set if this replica begins that epoch, from a backup. See restore.go.
	hasRestoredDatabase bool
	// promotedLog is set if this replica begins an epoch from its superseded state. See superseded.go.
	promotedLog *memoryLog
}

// chooseEpochTerm returns the first term of an epoch in the generation after that of highestTerm. No two of voters choose the same.
func chooseEpochTerm(highestTerm uint64, voters []rpc.NodeID, self rpc.NodeID) uint64 {
	generation, _ := SplitTerm(highestTerm)
	lineage := rand.Uint64N(1<<lineageBits/lineageClassCount)*lineageClassCount + uint64(slices.Index(voters, self)+1)%lineageClassCount
	return ((generation+1)<<lineageBits|lineage)<<electionBits + 1
}

func (r *replica) getEpoch() uint64 { return r.log.term >> electionBits }

// admitEnvelope reports whether the replica may process envelope.
func (r *replica) admitEnvelope(from rpc.NodeID, envelope *consensuspb.Envelope) bool {
	own, other := r.getEpoch(), envelope.RecoveryEpoch
	switch {
	case other == own && r.matchRecoveryNonce(envelope.RecoveryNonce):
		return r.loop.now >= r.suspensionDeadline
	case other>>lineageBits < own>>lineageBits:
		r.getPeer(from).getEnvelope()
	case other>>lineageBits == own>>lineageBits && (!envelope.LeadsOtherVoters || !r.isUnestablished()):
	case r.mayBeSupersededBy(from):
		r.group.logger.Warn("a forced recovery has superseded this replica", "peer", from)
		r.supersedingTerm, r.supersedingNonce = other<<electionBits, envelope.RecoveryNonce
		r.stop(ErrResetRequired)
	}
	return false
}

// generateRecoveryNonce returns the nonce of an epoch that continues the history of baseGeneration. Its bits are:
//
//	base generation (24 bits) | random (40 bits)
func generateRecoveryNonce(baseGeneration uint64) uint64 {
	return baseGeneration<<nonceRandomBits | rand.Uint64N(1<<nonceRandomBits) | 1
}

func (l *memoryLog) getGeneration() uint64 {
	generation, _ := SplitTerm(l.term)
	return generation
}

// getBaseGeneration returns the last generation that began with a backup, and so discarded the earlier states.
// Without a nonce, as after a recovery by format version 4, that may be the present one.
func (l *memoryLog) getBaseGeneration() uint64 {
	if l.recoveryNonce == 0 {
		return l.getGeneration()
	}
	return min(l.recoveryNonce>>nonceRandomBits, l.getGeneration())
}

// matchRecoveryNonce takes the nonce of a peer with this replica's epoch. A replica whose log has lost its own adopts it.
func (r *replica) matchRecoveryNonce(nonce uint64) bool {
	r.log.recoveryNonce = cmp.Or(r.log.recoveryNonce, nonce)
	return nonce == 0 || nonce == r.log.recoveryNonce
}

// isUnestablished reports whether the replica's epoch has not gone beyond its promotion, as far as it knows.
func (r *replica) isUnestablished() bool {
	return len(r.membership.Voters) == 1 || r.log.getLastID().term>>electionBits < r.getEpoch()
}

// mayBeSupersededBy also accepts any promotion that follows this replica's suspension, since that has compared its log.
// It refuses a removed node, after whose interrupted promotion the group may have continued.
func (r *replica) mayBeSupersededBy(sender rpc.NodeID) bool {
	if r.isNodeRemoved(sender) {
		return false
	}
	soleSite := r.group.host.config.Transport.GetHistory().SoleSite
	return soleSite == "" || r.getSite(sender) == soleSite || r.loop.now < r.suspensionDeadline
}

// Inspection is the state of a replica, for reports and for a forced recovery.
type Inspection struct {
	Status
	Group               GroupID
	LastTerm, LastIndex uint64
	NeedsSnapshot       bool
	DiskStalled         bool
}

// runOnLoop is eventLoop.call for a caller that may outlive the loop.
func (h *Host) runOnLoop(ctx context.Context, event func(done chan<- error)) error {
	done := make(chan error, 1)
	h.loop.post(func() { event(done) })
	select {
	case err := <-done:
		return err
	case <-h.loop.stopping:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// InspectGroups describes every started replica. It first suspends those of the listed
// groups: they take no message, and so acknowledge nothing further, for suspensionTimeout.
func (h *Host) InspectGroups(ctx context.Context, suspended []GroupID) ([]Inspection, error) {
	h.groupsMutex.Lock()
	groups := slices.Collect(maps.Values(h.groups))
	h.groupsMutex.Unlock()
	var inspections []Inspection
	err := h.runOnLoop(ctx, func(done chan<- error) {
		for _, g := range groups {
			r := g.replica
			if r.status.Failure == nil && slices.Contains(suspended, g.config.ID) {
				r.handleReady()
				r.suspensionDeadline = h.loop.now + suspensionTimeout
			}
			status, last, needsSnapshot := r.status, r.log.getLastID(), r.needsSnapshot()
			if state := r.getSupersededState(); state != nil && status.Leader == 0 {
				status.Recovering, status.Voters = true, rpc.ConvertIDs[rpc.NodeID](state.membership.Voters)
				last, needsSnapshot = state.log.getLastID(), false
			}
			inspections = append(inspections, Inspection{status, g.config.ID, last.term, last.index, needsSnapshot, h.loop.isDiskStalled()})
		}
		done <- nil
	})
	if err != nil {
		return nil, err
	}
	return inspections, nil
}

// PromoteReplica makes a suspended replica the only member of its group, in the generation after that of highestTerm.
// The caller has chosen the most current of the surviving logs. commands are applied before the epoch begins. The replica then fails with ErrResetRequired.
func (h *Host) PromoteReplica(ctx context.Context, id GroupID, highestTerm uint64, commands ...[]byte) error {
	return h.runOnLoop(ctx, func(done chan<- error) {
		r := h.loop.replicas[id]
		if r == nil || h.loop.now >= r.suspensionDeadline || r.needsSnapshot() && r.getSupersededState() == nil {
			done <- rpc.Errorf(rpc.NotReady, "node %s has no suspended and complete replica of group %d", h.self.Name, id)
			return
		}
		r.handleReady()
		log, superseded := r.log, r.getSupersededState()
		membership, err := r.computeMembership(log.getLastIndex())
		voters := r.status.Voters
		if superseded != nil {
			log, membership, voters, err = superseded.log, superseded.membership, rpc.ConvertIDs[rpc.NodeID](superseded.membership.Voters), nil
		}
		if err != nil {
			done <- err
			return
		}
		term, previousIndex := chooseEpochTerm(max(highestTerm, r.log.term, log.term, r.status.MarkTerm), voters, r.self), log.getLastIndex()
		entries, err := r.buildPromotionEntries(membership, term, previousIndex)
		if err != nil {
			done <- err
			return
		}
		r.group.logger.Warn("forced recovery: this replica becomes the only member", "last_index", previousIndex, "from_superseded_state", superseded != nil)
		for _, command := range commands {
			data := appendField(make([]byte, commandHeaderBytes), command)
			encodeCommandHeader(data, 0, 0)
			entries = append(entries, &raftpb.Entry{Term: &term, Index: new(previousIndex + 1 + uint64(len(entries))), Type: raftpb.EntryNormal.Enum(), Data: data})
		}
		log.replaceAfter(previousIndex, entries)
		log.recoveryNonce, log.announcedNodes = generateRecoveryNonce(log.getBaseGeneration()), nil
		log.term, log.vote, log.commit = term, raft.None, log.getLastIndex()
		if superseded != nil {
			// ResetGroup writes the log once the present database is out of the way.
			r.promotedLog = log
			r.stop(ErrResetRequired)
			done <- nil
			return
		}
		h.loop.write(log.buildRecord(previousIndex), func(_ uint64, err error) { done <- err })
		// The survivors learn of the new epoch before their suspension ends.
		for _, p := range r.peers {
			p.getEnvelope()
		}
		r.stop(ErrResetRequired)
	})
}

// buildPromotionEntries returns the changes after lastIndex that leave this replica as the only member of membership.
func (r *replica) buildPromotionEntries(membership *consensuspb.Membership, term, lastIndex uint64) ([]*raftpb.Entry, error) {
	changes := []*raftpb.ConfChange{newConfChange(raftpb.ConfChangeAddNode, uint64(r.self))}
	for _, id := range slices.Concat(membership.Voters, membership.Learners) {
		if id != uint64(r.self) {
			changes = append(changes, newConfChange(raftpb.ConfChangeRemoveNode, id))
		}
	}
	var entries []*raftpb.Entry
	for offset, change := range changes {
		data, err := proto.Marshal(change)
		if err != nil {
			return nil, err
		}
		index := lastIndex + 1 + uint64(offset)
		entries = append(entries, &raftpb.Entry{Term: &term, Index: &index, Type: raftpb.EntryConfChange.Enum(), Data: data})
	}
	return entries, nil
}

// ResetGroup stops a replica that has failed with ErrResetRequired, so that it can be started again.
// A superseded one restarts empty, and its state moves to group-N.superseded-TIME.
func (h *Host) ResetGroup(id GroupID) error {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	g := h.groups[id]
	if h.closed || g == nil {
		return errStopped
	}
	if err := h.stopGroup(id); err != nil || g.replica.supersedingTerm == 0 && g.replica.promotedLog == nil {
		return err
	}
	// After a crash between these steps, the old log is superseded again.
	if err := h.keepSupersededState(g); err != nil {
		return err
	}
	log := g.replica.promotedLog
	if log == nil {
		log = newMemoryLog(id)
		log.term, log.recoveryNonce = g.replica.supersedingTerm, g.replica.supersedingNonce
	} else if err := h.deleteGroupDirectory(id); err != nil { // It is empty, if it still exists. The next start attaches the database.
		return err
	}
	err := h.runOnLoop(context.Background(), func(done chan<- error) {
		h.loop.logs[id] = log
		h.loop.write(log.buildRecord(initialEntry.index), func(_ uint64, err error) { done <- err })
	})
	if err != nil || !g.replica.hasRestoredDatabase {
		return err
	}
	return h.moveRestoredDatabase(id)
}

// HasGroup reports whether the disk holds a replica of the group.
func (h *Host) HasGroup(id GroupID) bool {
	_, err := h.config.FS.Stat(h.getGroupDirectory(id))
	return err == nil
}
