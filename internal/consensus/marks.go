package consensus

// Replicas cannot tell by themselves that all their disks are old or empty. So storage nodes, gateways and schedulers
// each keep a mark of every group: an entry that was committed and durable in every data site. A node replaces its
// mark only with one from a history that has the previous one. Marks are used twice.
//
//   - A started replica that no running peer confirms waits for marks, and takes the highest as a further reply
//     to its probe. Every leader has every committed entry, so this blocks no election of an intact group. A
//     rolled-back group elects nobody and appends nothing, so it continues by itself if an intact replica returns.
//   - A mark that arrives after the election is compared with the history, after a linearizable read. If the entry is
//     missing, the group halts. A node deletes copies only after such a comparison.
//
// A storage node runs users' code, so its mark stops a group only with the tag of the metadata node that issued it. A mark
// without a valid tag, as after a change of the CA, still stops its holder's deletions.
//
// test/model/marks.pml models this file.

import (
	"cmp"
	"context"
	"crypto/hmac"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// markCollectionPeriod is how long after the first report of marks a started replica waits for further ones.
const markCollectionPeriod = 400 * time.Millisecond

// MarksMethod reports a node's marks to a host. The reply has a successor for each that a local replica accepts.
var MarksMethod = rpc.NewMethod[consensuspb.MarkReport, consensuspb.MarkList]("consensus.marks", rpc.Control).
	ForJoiningNodes()

// NewLowestMark returns the mark of a node that knows only that group has committed some entry.
func NewLowestMark(group GroupID) *consensuspb.Mark {
	return &consensuspb.Mark{Group: uint32(group), Term: initialEntry.term, Index: initialEntry.index + 1}
}

// NewHaltingReport returns a request of MarksMethod whose mark no history of term has, so that its receiver halts group.
// That is the only way to halt one of format version 4. The caller must be in the control plane, and site a data site.
func NewHaltingReport(group GroupID, term uint64, holder, site string) *consensuspb.MarkReport {
	mark := &consensuspb.Mark{Group: uint32(group), Term: term, Index: math.MaxUint64}
	return &consensuspb.MarkReport{Holder: holder, Site: site, Marks: []*consensuspb.Mark{mark}, Linearizable: true, LacksStore: true}
}

// GetConfirmedEntry returns the last entry that this replica has confirmed to a proposer as durable in every data site.
// nonce is that of term, or 0 if the replica has applied a later term since.
func (g *Group) GetConfirmedEntry() (term, nonce, index uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if applied := g.appliedTerm.Load(); applied != nil && applied.term == g.confirmedEntry.term {
		nonce = applied.nonce
	}
	return g.confirmedEntry.term, nonce, g.confirmedEntry.index
}

func (h *Host) computeMarkTag(mark *consensuspb.Mark) []byte {
	message := []byte("mark")
	for _, field := range []uint64{uint64(mark.Group), mark.Term, mark.Nonce, mark.Index} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	return h.computeTag(message)
}

// isAuthentic reports whether mark, from the caller of the handler that received ctx, is no forgery. The
// control plane is trusted, because gateways and schedulers raise their marks to the entries that they confirm.
func (h *Host) isAuthentic(ctx context.Context, mark *consensuspb.Mark) bool {
	return rpc.IsControlPlaneCaller(ctx) || hmac.Equal(mark.Tag, h.computeMarkTag(mark))
}

// getHighestEntry returns the entry that no log may be behind. A mark that is not authentic counts as the lowest one.
func (h *Host) getHighestEntry(ctx context.Context, mark *consensuspb.Mark) entryID {
	if mark.Later != nil {
		mark = mark.Later
	} else if mark.Index != 0 && !h.isAuthentic(ctx, mark) {
		mark = NewLowestMark(GroupID(mark.Group))
	}
	if mark.Index == 0 {
		return entryID{}
	}
	return entryID{term: mark.Term, index: mark.Index}
}

// markCollection is what a replica has heard from other nodes between its start and its first leader.
type markCollection struct {
	hasSeenLeader, hasLoggedLoss bool
	// markEntry is the highest mark, which markHolder has reported to this replica or to a probed one.
	markEntry  entryID
	markHolder string
	// Until peerLeaderDeadline a peer is known to have a leader, which compares the marks itself.
	peerLeaderDeadline time.Duration
	// hasProbedLeader is set if the last finished probe found a leader, whose later entries the marks may name.
	hasProbedLeader bool
	// collectionEnd is 0 until the first report.
	collectionEnd time.Duration
}

func (r *replica) recordMark(holder string, mark entryID) {
	if !r.hasSeenLeader && r.markEntry.isBehind(mark) {
		r.markEntry, r.markHolder, r.status.MarkTerm = mark, holder, mark.term
	}
}

func (r *replica) receiveMarkReport(report *consensuspb.MarkReport, mark entryID) {
	r.recordMark(report.Holder, mark)
	if r.collectionEnd == 0 && !report.LacksStore {
		r.collectionEnd = r.loop.now + markCollectionPeriod
	}
}

// isAwaitingMarks reports whether the probe cannot end, because all that replied may have restarted on old disks.
func (r *replica) isAwaitingMarks() bool {
	if !r.group.host.config.RequireMarks || !r.isIsolated || r.collectionEnd != 0 && r.loop.now >= r.collectionEnd {
		return false
	}
	for _, reply := range r.recoveryProbe {
		if reply.Participating {
			return false
		}
	}
	return true
}

// updateBlocker logs a cause that outlasts the start. A replica that a forced recovery has emptied is expected to be behind the marks.
func (r *replica) updateBlocker() {
	r.status.Blocker, r.status.IsBehindMark = r.describeBlocker()
	if r.isAwaitingPromotion() && !r.status.IsBehindMark {
		r.status.Blocker = r.describeAnnouncement()
	}
	if r.status.IsBehindMark && !r.hasLoggedLoss && r.loop.now > r.leaderDeadline && GetEpoch(r.log.getLastID().term) == r.getEpoch() {
		r.hasLoggedLoss = true
		r.group.logger.Error("the replica does not serve", "reason", r.status.Blocker)
	}
}

// describeBlocker says why a started replica has had no leader, if the cause is not simply a missing majority.
func (r *replica) describeBlocker() (description string, isBehindMark bool) {
	if r.hasSeenLeader || r.loop.now < r.peerLeaderDeadline {
		return "", false
	}
	_, best, _ := r.recoveryProbe.summarize(r.buildProbeReply())
	// A replica that is behind and hears only a minority has no evidence about the group.
	switch hasHeardMajority := !r.isIsolated && !r.hasProbedLeader || 2*(len(r.recoveryProbe)+1) > len(r.membership.Voters); {
	case hasHeardMajority && best.isBehind(r.markEntry) && r.probeEntry.isBehind(r.markEntry):
		return fmt.Sprintf("metadata was lost or rolled back: %s, which no reachable replica has; start the other replicas, or run 'mobula admin restore'",
			describeLoss(r.markHolder, r.markEntry)), true
	case r.isIsolated && best == initialEntry && r.evaluateReplies() == probeInsufficient:
		return "it is empty, and waits for every other member", false
	case r.isAwaitingPreviousVoters():
		return "a replica has installed a backup, and waits for a majority of the previous voters", false
	case r.isAwaitingMarks():
		return "it waits for a storage node to confirm that its disk is current", false
	default:
		return "", false
	}
}

func (h *Host) serveMarks(ctx context.Context, _ rpc.NodeID, report *consensuspb.MarkReport) (*consensuspb.MarkList, error) {
	// A removed site may have continued a history of its own, which is no loss of this one.
	isBinding := slices.Contains(h.config.DataSites(), report.Site)
	for _, mark := range report.Marks {
		if !rpc.IsControlPlaneCaller(ctx) {
			mark.Later = nil
		}
		if g := h.getGroup(GroupID(mark.Group)); g != nil && isBinding && g.GetStatus().Leader == 0 {
			entry := h.getHighestEntry(ctx, mark)
			g.post(func(r *replica) { r.receiveMarkReport(report, entry) })
		}
	}
	if !report.Linearizable {
		// A group that has just lost its majority must not delay the node's next report for long.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, leaderTimeout)
		defer cancel()
	}
	reply := &consensuspb.MarkList{}
	for _, mark := range report.Marks {
		g := h.getGroup(GroupID(mark.Group))
		if g == nil || !report.Linearizable && g.GetStatus().Leader == 0 {
			continue
		}
		if successor, err := g.checkMark(ctx, report, mark, isBinding); err == nil {
			reply.Marks = append(reply.Marks, successor)
		} else if report.Linearizable {
			return nil, err
		}
	}
	return reply, nil
}

// waitForMark returns the index of mark if this replica applies it soon, and otherwise 0. A writer's mark is an entry that has
// just been confirmed, and a linearizable read for it would cost a standby's group ten packets.
func (g *Group) waitForMark(ctx context.Context, mark *consensuspb.Mark) (appliedIndex uint64) {
	// A rolled-back group repeats the mark's term with another nonce, and must halt without delay.
	if applied := g.appliedTerm.Load(); applied == nil || applied.nonce != mark.Nonce {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, lossTimeout)
	defer cancel()
	_ = g.waitForStatus(ctx, func(status *Status) bool { // Without the index, checkMark asks the leader.
		if status.AppliedIndex >= mark.Index {
			appliedIndex = mark.Index
		}
		return status.AppliedIndex >= mark.Index || status.Term != mark.Term
	})
	return appliedIndex
}

// checkMark returns the successor of mark. Applied entries are committed, so only a refusal needs a linearizable read.
func (g *Group) checkMark(ctx context.Context, report *consensuspb.MarkReport, mark *consensuspb.Mark, isBinding bool) (*consensuspb.Mark, error) {
	var state appliedState
	missing := mark
	view := func(database *pebble.DB) (err error) {
		if state, err = g.store.readAppliedState(database); err == nil {
			missing, err = state.findMissingMark(database, mark)
		}
		return err
	}
	if status := g.GetStatus(); !report.Linearizable {
		if status.Recovering {
			return nil, g.newRecoveringError()
		}
		if err := g.View(ctx, g.waitForMark(ctx, mark), view); err != nil {
			return nil, err
		}
	}
	if missing != nil {
		if err := g.Read(ctx, view); err != nil {
			return nil, err
		}
	}
	if missing != nil {
		reason := describeLoss(report.Holder, entryID{term: missing.Term, index: missing.Index})
		if isBinding && g.host.isAuthentic(ctx, missing) {
			g.post(func(r *replica) {
				r.status.MarkTerm = max(r.status.MarkTerm, missing.Term)
				r.requestHalt(reason)
			})
		}
		return nil, rpc.Errorf(rpc.NotReady, "%s, which the history of group %d lacks", reason, g.config.ID)
	}
	hasGap := state.gapIndex > mark.Index
	// One history has both, so the later entry follows the other.
	mark = cmp.Or(mark.Later, mark)
	successor := &consensuspb.Mark{Group: mark.Group, Term: state.term, Nonce: state.nonce, Index: min(state.index, g.GetStatus().SiteIndex), GapIndex: state.gapIndex}
	switch isSameEpoch := GetEpoch(state.term) == GetEpoch(mark.Term); {
	case state.nonce != 0 && successor.Index >= state.nonceIndex && (successor.Index >= mark.Index || !isSameEpoch):
		successor.Tag = g.host.computeMarkTag(successor)
		return successor, nil
	case isSameEpoch && !hasGap || mark.Index == 0:
		return mark, nil
	default:
		// The holder must learn of the epoch or the gap before it deletes anything.
		return nil, rpc.Errorf(rpc.SiteUnreachable, "no entry of the current term of group %d is in every data site yet", g.config.ID)
	}
}
