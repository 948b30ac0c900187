package consensus

// A batch of commands is sent with a term and a sequence. Only the leader of that term appends it,
// and only in order of sequence. So once the proposer has applied an entry of a later term, or its
// own batch of a later sequence, an unapplied batch can never commit and is sent again. Resending
// therefore applies no command twice. After a silence the proposer sends an empty batch to find out.

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// lossTimeout is the silence after which a proposal or read request is suspected lost.
	lossTimeout = 3 * heartbeatInterval
	// proposalTimeout bounds the wait for a proposal while there is a leader.
	proposalTimeout = 10 * time.Second
	// clockInterval is the least time between two clock commands of one term.
	clockInterval = 500 * time.Millisecond
)

// ProposalObserver is an optional part of a StateMachine.
type ProposalObserver interface {
	// ObserveProposal sees the commands that this replica proposes or, as leader, appends for
	// another. They may never commit. It runs concurrently with all other methods, and must not block.
	ObserveProposal(command []byte)
}

func (g *Group) observeProposals(fields []byte) {
	for observer, isObserver := g.config.StateMachine.(ProposalObserver); isObserver && len(fields) > 0; {
		command, rest, err := cutField(fields)
		if err != nil {
			return
		}
		observer.ObserveProposal(command)
		fields = rest
	}
}

// proposalBatch is the commands of one entry.
type proposalBatch struct {
	// deadline is in the loop's time. callbacks has one element for each command.
	deadline       time.Duration
	callbacks      []func(result []byte, err error)
	durability     Durability
	data           []byte
	commandBytes   int
	term, sequence uint64
	// index and results are set when the entry is applied.
	index   uint64
	results [][]byte
}

func newProposalBatch(durability Durability, capacity int) *proposalBatch {
	return &proposalBatch{durability: durability, data: make([]byte, commandHeaderBytes, commandHeaderBytes+capacity)}
}

// proposalOutcome is the result of applying a batch of this incarnation.
type proposalOutcome struct {
	sequence, index uint64
	results         [][]byte
}

// proposer holds a replica's batches by stage. sent is in order of sequence. applied
// awaits siteIndex, in order of index. confirmed is answered at the end of the iteration.
type proposer struct {
	unsent, sent, applied, confirmed []*proposalBatch
	lastSequence                     uint64
	lastProposalProgress             time.Duration
	// acceptedSequences has the last batch that this leader has accepted in its term from each incarnation. Their packets may interleave.
	acceptedSequences map[uint64]uint64
	// appendQueue holds the entries that this leader has accepted in this iteration, or during an appendPause.
	appendQueue []*raftpb.Entry
	// The last clock command was appended at clockCommandTime, in clockCommandTerm.
	clockCommandTime bootTime
	clockCommandTerm uint64
}

func (r *replica) takeProposals() {
	g := r.group
	g.mutex.Lock()
	batches := g.newProposals
	g.newProposals = nil
	clear(g.openProposals[:])
	g.mutex.Unlock()
	for _, batch := range batches {
		batch.deadline = r.loop.now + proposalTimeout
		g.observeProposals(batch.data[commandHeaderBytes:])
		if err := cmp.Or(r.checkProposal(batch), r.checkApplyLag()); err != nil {
			r.finishProposal(batch, err)
		} else {
			r.unsent = append(r.unsent, batch)
		}
	}
}

// checkProposal returns the error with which batch should fail now, if any.
func (r *replica) checkProposal(batch *proposalBatch) error {
	if err := r.checkAvailability(); err != nil {
		return err
	}
	switch isExpired := r.loop.now > batch.deadline; {
	case r.isAwaitingSnapshot():
		return r.group.newRecoveringError()
	case batch.durability == AllSites && r.status.SilentSite != "":
		return rpc.Errorf(rpc.SiteUnreachable, "site %s does not acknowledge writes of group %d", r.status.SilentSite, r.log.group)
	case isExpired && batch.index != 0:
		return rpc.Errorf(rpc.SiteUnreachable, "a data site has not acknowledged a write of group %d within %v", r.log.group, proposalTimeout)
	case isExpired:
		return rpc.Errorf(rpc.NoMajority, "group %d has not committed a write within %v", r.log.group, proposalTimeout)
	default:
		return nil
	}
}

func (r *replica) canAppend() bool {
	return r.isLeader() && !r.isTransferring && r.log.countBytesAfter(r.log.appliedIndex) < r.getUnappliedLimit()
}

func (r *replica) sendProposals() {
	if len(r.unsent) > 0 && r.status.Leader != 0 && (!r.isLeader() || r.canAppend()) {
		if len(r.sent) == 0 {
			r.lastProposalProgress = r.loop.now
		}
		for _, batch := range r.unsent {
			r.sendBatch(batch)
		}
		clear(r.unsent)
		r.unsent = r.unsent[:0]
	}
	if r.loop.now < r.pauseDeadline {
		return
	}
	// An entry that was accepted earlier in this iteration may belong to a term that has since ended.
	entries := slices.DeleteFunc(r.appendQueue, func(entry *raftpb.Entry) bool { return entry.GetTerm() != r.status.Term })
	if len(entries) > 0 {
		r.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.self)), Entries: entries})
	}
	clear(entries)
	r.appendQueue = entries[:0]
}

func (r *replica) sendBatch(batch *proposalBatch) {
	r.lastSequence++
	batch.term, batch.sequence = r.status.Term, r.lastSequence
	encodeCommandHeader(batch.data, r.group.incarnation, batch.sequence)
	r.sent = append(r.sent, batch)
	if r.isLeader() {
		r.queueEntry(batch.data)
		return
	}
	envelope := r.loop.reserveEnvelope(r.getPeer(r.status.Leader), len(batch.data), sendNow)
	envelope.Proposals = append(envelope.Proposals, &consensuspb.Proposal{Term: batch.term, Data: batch.data, AllSites: batch.durability == AllSites})
}

// queueEntry accepts a proposal on the leader. The clock command has no proposer, so nobody awaits its result.
func (r *replica) queueEntry(data []byte) {
	term := r.status.Term
	if encode := r.group.config.EncodeClockCommand; encode != nil && (r.clockCommandTerm != term || r.loop.clock-r.clockCommandTime >= clockInterval) {
		r.clockCommandTime, r.clockCommandTerm = r.loop.clock, term
		header := make([]byte, commandHeaderBytes)
		encodeCommandHeader(header, 0, 0)
		r.appendQueue = append(r.appendQueue, &raftpb.Entry{Term: &term, Data: appendField(header, encode())})
	}
	r.appendQueue = append(r.appendQueue, &raftpb.Entry{Term: &term, Data: data})
}

// receiveProposals accepts forwarded batches. The proposer resends those that are dropped.
func (r *replica) receiveProposals(p *peer, proposals []*consensuspb.Proposal) {
	for _, proposal := range proposals {
		incarnation, sequence, valid := decodeCommandHeader(proposal.Data)
		if !valid || !r.canAppend() || proposal.Term != r.status.Term || sequence <= r.acceptedSequences[incarnation] {
			continue
		}
		// The proposer has not heard of the silent site yet, and will refuse the batch when it does.
		if proposal.AllSites && r.status.SilentSite != "" {
			continue
		}
		r.acceptedSequences[incarnation] = sequence
		r.queueEntry(proposal.Data)
		r.group.observeProposals(proposal.Data[commandHeaderBytes:])
		p.awaitedIndex = r.log.getLastIndex() + uint64(len(r.appendQueue))
	}
}

// resolveProposals handles applied entries, the last of which has appliedTerm.
func (r *replica) resolveProposals(outcomes []proposalOutcome, appliedTerm uint64) {
	for len(r.sent) > 0 {
		batch := r.sent[0]
		for len(outcomes) > 0 && outcomes[0].sequence < batch.sequence {
			outcomes = outcomes[1:]
		}
		if len(outcomes) == 0 && batch.term >= appliedTerm {
			return
		}
		r.sent[0], r.sent, r.lastProposalProgress = nil, r.sent[1:], r.loop.now
		switch {
		case len(outcomes) > 0 && outcomes[0].sequence == batch.sequence:
			batch.index, batch.results = outcomes[0].index, outcomes[0].results
			if batch.durability == AllSites {
				r.applied = append(r.applied, batch)
			} else {
				r.confirmed = append(r.confirmed, batch)
			}
		case len(batch.callbacks) > 0:
			r.unsent = append(r.unsent, batch)
		}
	}
}

// completeProposals answers the applied batches that are as durable as they asked.
func (r *replica) completeProposals() {
	for len(r.applied) > 0 && r.applied[0].index <= r.siteIndex {
		r.finishProposal(r.applied[0], nil)
		r.applied[0], r.applied = nil, r.applied[1:]
	}
	for _, batch := range r.confirmed {
		r.finishProposal(batch, nil)
	}
	clear(r.confirmed)
	r.confirmed = r.confirmed[:0]
}

func (r *replica) tickProposals() {
	r.failProposals(r.checkProposal)
	if len(r.sent) > 0 && r.status.Leader != 0 && r.loop.now-r.lastProposalProgress >= lossTimeout {
		r.lastProposalProgress = r.loop.now
		probe := newProposalBatch(Majority, 0)
		probe.deadline = r.loop.now + lossTimeout
		r.sendBatch(probe)
	}
}

// failProposals fails each batch for which check returns an error.
func (r *replica) failProposals(check func(*proposalBatch) error) {
	for _, stage := range []*[]*proposalBatch{&r.unsent, &r.sent, &r.applied, &r.confirmed} {
		*stage = slices.DeleteFunc(*stage, func(batch *proposalBatch) bool {
			err := check(batch)
			if err != nil {
				r.finishProposal(batch, err)
			}
			return err != nil
		})
	}
}

func (r *replica) finishProposal(batch *proposalBatch, err error) {
	g := r.group
	g.mutex.Lock()
	g.proposalBytes -= batch.commandBytes
	g.proposalCount -= len(batch.callbacks)
	if err == nil && batch.durability == AllSites {
		g.confirmedEntry = entryID{term: batch.term, index: batch.index}
	}
	g.mutex.Unlock()
	for position, done := range batch.callbacks {
		if err != nil {
			done(nil, err)
		} else {
			done(batch.results[position], nil)
		}
	}
}
