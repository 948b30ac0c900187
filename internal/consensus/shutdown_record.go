package consensus

// A restarted replica cannot trust its disk, and during the loss of a site too few peers answer its probe. So a replica that
// stops gracefully leaves its final term and log position in the memory of some peers. That covers all its votes and
// acknowledgements, and the next incarnation takes it in place of the missing replies.
//
// An incarnation in between would have voted and acknowledged more. But the recipients intersect every set of peers that can end
// a probe, and each gives the shutdown record only to the first incarnation that it learns of afterwards. So all recipients must return it.
//
// The witness has to choose one data site. If either sufficed, one incarnation could use each, and the second would not know what the first
// had acknowledged. test/model/shutdown_record.pml models this file.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// defaultShutdownRecordTimeout bounds a stop's wait for a silent recipient, and shutdownRecordAttemptCount that for one whose connections fail.
	defaultShutdownRecordTimeout = 2 * time.Second
	shutdownRecordAttemptCount   = 3
)

// shutdownRecordMethod carries an envelope with a shutdown record. Unlike a packet it is acknowledged, because no later message makes up for its loss.
var shutdownRecordMethod = rpc.NewMethod[consensuspb.Envelope, rpc.Empty]("consensus.shutdown_record", rpc.Control)

// peerShutdownRecord is the shutdown record of a peer, and the incarnation that has followed it or 0.
type peerShutdownRecord struct {
	record    *consensuspb.ShutdownRecord
	successor uint64
}

func (r *replica) canSendShutdownRecord() bool {
	return r.status.Failure == nil && !r.isRecovering() && r.isVerified && r.isVoter(r.self)
}

// sendShutdownRecord directly precedes the stop, and adds one call for each recipient to deliveries.
// The recipients are the voters that outlast the loss of the other data site.
func (r *replica) sendShutdownRecord(deliveries *sync.WaitGroup) {
	if !r.canSendShutdownRecord() {
		return
	}
	r.handleReady()
	site, last := r.chooseShutdownRecordSite(), r.log.getLastID()
	record := &consensuspb.ShutdownRecord{Incarnation: r.group.incarnation, Term: r.log.term, LastTerm: last.term, LastIndex: last.index, MembershipIndex: r.membership.Index}
	for _, id := range r.status.Voters {
		if voterSite := r.getSite(id); id != r.self && (voterSite == site || !slices.Contains(r.loop.dataSites, voterSite)) {
			record.Recipients = append(record.Recipients, uint32(id))
		}
	}
	if len(record.Recipients) >= len(r.status.Voters)/2 || isJointQuorum(r.membership, append(rpc.ConvertIDs[uint64](record.Recipients), uint64(r.self))) {
		for _, id := range record.Recipients {
			envelope := &consensuspb.Envelope{ShutdownRecord: record}
			r.getPeer(rpc.NodeID(id)).sealEnvelope(envelope)
			deliveries.Go(func() { r.group.deliverShutdownRecord(rpc.NodeID(id), envelope) })
		}
	}
}

// deliverShutdownRecord returns once recipient has acknowledged envelope, or counts as unreachable.
func (g *Group) deliverShutdownRecord(recipient rpc.NodeID, envelope *consensuspb.Envelope) {
	ctx, cancel := context.WithTimeout(context.Background(), g.host.shutdownRecordTimeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		_, err := shutdownRecordMethod.Call(ctx, g.host.config.Transport, recipient, envelope)
		if err == nil {
			return
		}
		if attempt == shutdownRecordAttemptCount || wait.Sleep(ctx, heartbeatInterval) != nil {
			g.logger.Info("a voter has not acknowledged this replica's final state", "error", err)
			return
		}
	}
}

// receiveShutdownRecord replies once envelope is queued, and so precedes every packet of the sender's next incarnation.
func (l *eventLoop) receiveShutdownRecord(from rpc.NodeID, envelope *consensuspb.Envelope, reply func(*rpc.Empty, error)) {
	l.pacedEvents.Push(func() { l.dispatchEnvelope(from, envelope) })
	reply(&rpc.Empty{}, nil)
}

// isChoosingShutdownRecordSite reports whether the replica is a stopping witness to which the first data site has not answered.
func (r *replica) isChoosingShutdownRecordSite() bool {
	sites := r.loop.dataSites
	return r.canSendShutdownRecord() && !slices.Contains(sites, r.getSite(r.self)) && slices.Index(sites, r.findAnsweringSite()) != 0
}

// probeShutdownRecordSites asks which voters are running. A follower otherwise hears only its leader, whose site may have just been lost.
func (r *replica) probeShutdownRecordSites() {
	if r.isChoosingShutdownRecordSite() {
		r.sendProbeRequests()
	}
}

// findAnsweringSite returns the first data site whose voters have all answered probeShutdownRecordSites, or "".
// All groups thus choose the same site, because listings need every shard.
func (r *replica) findAnsweringSite() string {
	for _, site := range r.loop.dataSites {
		voters := slices.DeleteFunc(slices.Clone(r.status.Voters), func(id rpc.NodeID) bool { return r.getSite(id) != site })
		if len(voters) > 0 && !slices.ContainsFunc(voters, func(id rpc.NodeID) bool { return !r.getPeer(id).hasAnsweredStop }) {
			return site
		}
	}
	return ""
}

// chooseShutdownRecordSite returns the replica's own site or, for the witness, one that has answered, or else the one from which it has heard last.
func (r *replica) chooseShutdownRecordSite() string {
	if site := r.getSite(r.self); slices.Contains(r.loop.dataSites, site) {
		return site
	}
	if site := r.findAnsweringSite(); site != "" {
		return site
	}
	return r.getSite(slices.MaxFunc(r.status.Voters, func(a, b rpc.NodeID) int {
		return cmp.Compare(r.peers[a].getLiveDeadline(), r.peers[b].getLiveDeadline())
	}))
}

func (p *peer) getLiveDeadline() time.Duration {
	if p == nil {
		return 0
	}
	return p.liveDeadline
}

// resolveIncarnations probes each voter whose live incarnation is uncertain. Followers exchange nothing else, and would ignore its shutdown record.
func (r *replica) resolveIncarnations() {
	for id, p := range r.peers {
		if len(p.possibleIncarnations) > 1 && r.isVoter(id) {
			p.getEnvelope().Probe = true
		}
	}
}

func (p *peer) receiveShutdownRecord(record *consensuspb.ShutdownRecord) {
	// Otherwise a later incarnation may be known already.
	if len(p.possibleIncarnations) == 1 {
		p.peerShutdownRecord = peerShutdownRecord{record: record}
	}
}

func (f *peerShutdownRecord) recordIncarnation(incarnation uint64) {
	switch {
	case f.record == nil || incarnation == f.record.Incarnation || incarnation == f.successor:
	case f.successor == 0:
		f.successor = incarnation
	default:
		*f = peerShutdownRecord{}
	}
}

// findShutdownRecord returns the shutdown record of this replica's predecessor if all its recipients have returned it, and otherwise nil.
func (r *replica) findShutdownRecord() *consensuspb.ShutdownRecord {
	_, _, membership := r.recoveryProbe.summarize(r.buildProbeReply())
	for _, reply := range r.recoveryProbe {
		if record := reply.ShutdownRecord; record != nil && record.MembershipIndex == membership.Index && !slices.ContainsFunc(record.Recipients, func(id uint32) bool {
			return r.recoveryProbe[rpc.NodeID(id)].GetShutdownRecord().GetIncarnation() != record.Incarnation
		}) {
			return record
		}
	}
	return nil
}
