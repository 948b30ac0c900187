package consensus

// A commit notice tells a follower in the other data site that entries lack only its own
// acknowledgement. It follows the entries by one sync in the leader's site, so the follower
// commits them half a round trip before the leader does, and a whole one before it would hear so.
//
// Two things follow. The leader's commit index no longer bounds what clients have seen, so a
// ReadIndex answer is raised to the last notice. And the follower completes a majority from
// acknowledgements that the leader collected, so they must be fenced as in recovery.go: the
// follower changes its epoch for the leader whenever it learns of a restart, and a leader that
// echoes the new epoch has learned of that restart from the same envelope.
//
// test/model/notice.pml models this file, and combined.pml models it with lease.go.

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// localCommitContext marks the heartbeat that passes a local commit to the library. Its response is dropped.
var localCommitContext = []byte("local commit")

type notices struct {
	// sentNoticeIndex is the highest index in a notice of this leader.
	sentNoticeIndex uint64
	// syncedIndex is this leader's own acknowledgement.
	syncedIndex uint64
	// receivedNoticeIndex is the last entry of this term that is committed once this follower has synced it.
	receivedNoticeIndex uint64
}

// getQuorumValue returns the highest value that a majority of values reaches. It sorts values.
func getQuorumValue[Value ~uint64 | ~int64](values []Value) Value {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// computeNoticeIndex returns the index that would be committed and durable in every data site if target had acknowledged everything.
func (r *replica) computeNoticeIndex(target *peer) uint64 {
	var indexBuffer [8]uint64
	var siteBuffer [4]uint64
	indexes, siteIndexes := indexBuffer[:0], append(siteBuffer[:0], make([]uint64, len(r.loop.dataSites))...)
	for _, id := range r.status.Voters {
		index := r.syncedIndex
		if id == target.id {
			index = math.MaxUint64
		} else if id != r.self {
			index = r.getPeer(id).acknowledgedIndex
		}
		indexes = append(indexes, index)
		if site := slices.Index(r.loop.dataSites, r.getSite(id)); site >= 0 {
			siteIndexes[site] = max(siteIndexes[site], index)
		}
	}
	return slices.Min(append(siteIndexes, getQuorumValue(indexes), r.getCommitLimit(target), r.log.getLastIndex()))
}

// notifyPeers sends a notice or the commit index to each peer that waits for one. The others
// receive the commit index with their next packet.
func (r *replica) notifyPeers() {
	for _, p := range r.peers {
		awaitedIndex := p.awaitedIndex
		if p.isHolder {
			// Its readers may wait for any entry.
			awaitedIndex = r.log.getLastIndex()
		}
		if awaitedIndex <= p.sentNoticeIndex {
			continue
		}
		if min(awaitedIndex, r.log.commit) > max(p.sentCommit, p.sentNoticeIndex) || min(awaitedIndex, r.siteIndex) > max(p.sentSiteIndex, p.sentNoticeIndex) {
			p.getEnvelope()
		}
		if awaitedIndex > r.siteIndex && r.mayNotify(p) {
			if index := r.computeNoticeIndex(p); index > max(r.siteIndex, p.sentNoticeIndex) && r.log.getID(index).term == r.status.Term {
				p.sentNoticeIndex, r.sentNoticeIndex = index, max(r.sentNoticeIndex, index)
				p.getEnvelope().Notice = &consensuspb.Notice{Term: r.status.Term, Index: index}
			}
		}
	}
}

func (r *replica) mayNotify(p *peer) bool {
	// An unapplied change may alter the majority, and the follower would not wait for that.
	return r.log.appliedIndex >= r.log.lastChangeIndex && r.confirmsWrites() &&
		p.isLive() && r.isVoter(p.id) && r.getSite(p.id) != r.getSite(r.self)
}

func (r *replica) receiveNotice(p *peer, notice *consensuspb.Notice, isCurrentEpoch bool) {
	if notice.Term == r.status.Term && (notice.Committed || p.id == r.status.Leader && isCurrentEpoch) {
		r.receivedNoticeIndex = max(r.receivedNoticeIndex, notice.Index)
	}
}

// discardNotices drops the notices that the leader has sent so far, received or not.
func (r *replica) discardNotices() {
	r.receivedNoticeIndex = 0
	if r.status.Leader != 0 && !r.isLeader() {
		r.getPeer(r.status.Leader).epoch++
	}
}

// commitLocally commits the entries that a notice covers and that this follower has synced.
func (r *replica) commitLocally() {
	index, term := min(r.receivedNoticeIndex, r.acknowledged.index), r.status.Term
	if index <= r.siteIndex || r.acknowledged.term != term || r.log.getID(index).term != term {
		return
	}
	r.siteIndex = index
	// The other replica of this site cannot commit by itself, as it does not know what a lease holder has.
	for next := r.log.commit + 1; next <= index; next++ {
		incarnation, _, valid := decodeCommandHeader(r.log.getEntry(next).Data)
		if id := rpc.NodeID(incarnation >> 32); valid && id != r.self && id != r.status.Leader && r.isHolder() && r.getSite(id) == r.getSite(r.self) {
			r.getPeer(id).getEnvelope().Notice = &consensuspb.Notice{Term: term, Index: index, Committed: true}
		}
	}
	if r.status.Leader != 0 {
		r.advanceCommit(term, index)
	}
}

// advanceCommit passes the commit index of a follower to the library, which must have that entry.
func (r *replica) advanceCommit(term, index uint64) {
	r.step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(r.status.Leader)), To: new(uint64(r.self)),
		Term: new(term), Commit: new(index), Context: localCommitContext,
	})
}

func isLocalCommitResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(message.Context, localCommitContext)
}
