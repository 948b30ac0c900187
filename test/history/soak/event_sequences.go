package soak

// These faults arrange two or three events, which random interruptions would bring together too rarely.

import (
	"errors"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
)

const (
	// callTimeout exceeds the time after which a node gives a proposal up, and sends it again under a new ticket.
	callTimeout = 11 * time.Second
	// maxHoldDelay spans several writes of each client.
	maxHoldDelay = 500 * time.Millisecond
)

var isFromSuccessor = matchMutation(func(m *metadatapb.Mutation) bool {
	return max(m.GetCommitBatch().GetEpoch(), m.GetPutObject().GetCondition().GetJobEpoch()) > 1
})

// deliverAfterTakeover stops a scheduler with a request in flight. That arrives just before its successor's fence, or the successor's first such request.
func (r *run) deliverAfterTakeover(e event) error {
	request := r.interceptEvent(e)
	if request == nil {
		return nil
	}
	r.noteTargets(request.Sender)
	// A paused node keeps its connection, so the handler's context does not end.
	err := r.cluster.Pause(request.Sender)
	if r.random.IntN(3) > 0 {
		// The successor cannot adopt the attempts, so its results differ from the request's.
		for _, node := range r.nodes {
			if node.HasRole("storage") {
				err = errors.Join(err, r.killNodes(node.Name), r.restoreNodes(node.Name))
			}
		}
	}
	step := chooseItem(r, []event{jobFence, e, e, e})
	next := r.interceptRequest(func(other any) bool {
		return step.isMatch(other) && isFromSuccessor(other) && getProposal(other).Shard == getProposal(request.Request).Shard
	})
	request.Release()
	if r.pauseWithinStep(); next != nil {
		next.Release()
	}
	r.sleepBetween(10*time.Millisecond, time.Second)
	return errors.Join(err, r.cluster.Resume(request.Sender))
}

// delayHold keeps a submission's barrier from one shard for a while, during which the clients write.
func (r *run) delayHold() error {
	if request := r.interceptEvent(holdBegin); request != nil {
		defer request.Release()
		r.workload.StartBurst(maxHoldDelay, history.RequestClients)
		r.sleepBetween(maxHoldDelay/2, maxHoldDelay)
	}
	return nil
}

// withholdConfirmation lets a batch commit in one data site and the witness, and separates the data sites until its sender has given it up.
func (r *run) withholdConfirmation() error {
	batch := r.interceptEvent(resultBatch)
	if batch == nil {
		return nil
	}
	batch.Release()
	r.pauseWithinStep()
	r.noteTargets("east:west")
	err := r.cluster.Partition(r.ctx, "east:west")
	r.sleepBetween(callTimeout, callTimeout+time.Second)
	return errors.Join(err, r.cluster.Heal(r.ctx))
}

// deliverBatchUnderHold delivers a batch while a submission holds its outputs' prefix, and interrupts the batch's sender or that submission.
func (r *run) deliverBatchUnderHold() error {
	batch := r.interceptEvent(resultBatch)
	if batch == nil {
		return nil
	}
	snapshotID := ""
	r.workload.StartOutputHold()
	end := r.interceptRequest(func(request any) bool {
		return getProposal(request).GetShard() == getProposal(batch.Request).Shard && matchMutation(func(m *metadatapb.Mutation) bool {
			if begin := m.GetBeginHold(); len(begin.GetSelectors()) > 0 && begin.Selectors[0].Prefix == history.OutputPrefix {
				snapshotID = begin.SnapshotId
			}
			return snapshotID != "" && m.GetEndHold().GetSnapshotId() == snapshotID
		})(request)
	})
	batch.Release()
	if end == nil {
		return nil
	}
	defer end.Release()
	wait.Pause(r.ctx, maxStepDuration)
	return r.interruptAt(chooseItem(r, []*InterceptedRequest{batch, end}))
}

// interruptSnapshot interrupts the transfer of a snapshot to a metadata node that has lost its disk.
func (r *run) interruptSnapshot() error {
	node := r.chooseNode("metadata")
	r.noteTargets(node.Name)
	if err := errors.Join(r.killNodes(node.Name), r.emptyDisk(node.DataDirectory), r.restoreNodes(node.Name)); err != nil {
		return err
	}
	return r.interruptAt(r.interceptRequest(matchType[*consensuspb.SnapshotRequest]))
}
