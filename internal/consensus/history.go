package consensus

// A group's history is the sequence of its committed entries. Term numbers do not identify it: a group whose
// disks were all rolled back elects the same terms again. So each leader starts its term with a random nonce,
// and the database records the last index of each nonce. (nonce, index) then names one entry and all before it.
//
// A group that is shown to lack a committed entry halts, through its log, so a restart does not resume it.
// Only a new recovery epoch does. See marks.go for the evidence, and forced.go for epochs.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// EpochObserver is an optional part of a StateMachine.
type EpochObserver interface {
	// BeginEpoch runs like Apply, before the first command after a forced recovery. Committed commands may have been lost.
	// base identifies the epoch, and exceeds that of every earlier one by more than a billion.
	BeginEpoch(batch *pebble.Batch, base uint64) error
}

// history is the part of appliedState that identifies the applied entries.
type history struct {
	// nonce is that of the last entry's term, which applied it at nonceIndex. It is 0 until then.
	nonce, nonceIndex uint64
	// epoch is that of the last entry with a nonce.
	epoch uint64
	// haltReason is set from a kindHalt entry until the next epoch.
	haltReason string
	// gapIndex is the last entry with a gap nonce. See rollback.go.
	gapIndex uint64
}

// NonceObserver is an optional part of a StateMachine.
type NonceObserver interface {
	// SetNonce precedes the commands of each entry, with the nonce of its term. That is 0 in a log of format version 1.
	SetNonce(nonce uint64)
}

type termNonce struct{ term, nonce uint64 }

func makeNonceKey(nonce uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{ReservedKeyPrefix, 'n'}, nonce)
}

// proposeNonce precedes every other proposal of a term.
func (r *replica) proposeNonce() {
	_ = r.node.Propose(binary.LittleEndian.AppendUint64([]byte{kindNonce}, r.generateNonce())) // A new leader drops no proposal.
}

// advanceHistory moves state to entry, and reports whether that is all there is to apply.
func (a *applier) advanceHistory(batch *pebble.Batch, state *appliedState, entry *raftpb.Entry) (isApplied bool, err error) {
	if entry.GetTerm() != state.term && state.nonce != 0 {
		if err := batch.Set(makeNonceKey(state.nonce), binary.BigEndian.AppendUint64(nil, state.index), nil); err != nil {
			return false, err
		}
		state.nonce, state.nonceIndex = 0, 0
	}
	state.entryID = entryID{term: entry.GetTerm(), index: entry.GetIndex()}
	if known := a.group.appliedTerm.Load(); state.nonce != 0 && (known == nil || known.nonce != state.nonce) {
		a.group.appliedTerm.Store(&termNonce{state.term, state.nonce})
	}
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
		return false, nil
	}
	switch kind, payload := entry.Data[0], entry.Data[1:]; {
	case kind == kindHalt:
		state.haltReason = string(payload)
		return true, nil
	case kind != kindNonce || len(payload) != 8:
		if observer, isObserver := a.group.config.StateMachine.(NonceObserver); isObserver {
			observer.SetNonce(state.nonce)
		}
		return false, nil
	default:
		state.nonce, state.nonceIndex = binary.LittleEndian.Uint64(payload), state.index
		if isGapNonce(state.nonce) {
			state.gapIndex = state.index
		}
	}
	if epoch := GetEpoch(state.term); epoch != state.epoch {
		state.epoch, state.haltReason = epoch, ""
		if observer, isObserver := a.group.config.StateMachine.(EpochObserver); isObserver {
			return true, observer.BeginEpoch(batch, epoch<<electionBits)
		}
	}
	return true, nil
}

// GetEpoch returns the recovery epoch of term. It is 0 until the first forced recovery.
func GetEpoch(term uint64) uint64 { return term >> electionBits }

// findMissingMark returns mark or mark.Later if admitsMark fails for it, and otherwise nil.
func (state *appliedState) findMissingMark(reader pebble.Reader, mark *consensuspb.Mark) (*consensuspb.Mark, error) {
	for _, candidate := range []*consensuspb.Mark{mark, mark.Later} {
		if isAdmitted, err := state.admitsMark(reader, candidate); err != nil || !isAdmitted {
			return candidate, err
		}
	}
	return nil, nil
}

// admitsMark reports whether the history in reader, whose applied state is state, has the
// entry of mark, or belongs to an epoch that an operator has started since. It admits nil.
func (state *appliedState) admitsMark(reader pebble.Reader, mark *consensuspb.Mark) (bool, error) {
	generation, _ := SplitTerm(state.term)
	switch markGeneration, _ := SplitTerm(mark.GetTerm()); {
	case markGeneration < generation:
		return true, nil
	case mark.GetNonce() == 0 || mark.Nonce == state.nonce:
		return mark.GetIndex() <= state.index, nil
	}
	value, closer, err := reader.Get(makeNonceKey(mark.Nonce))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return mark.Index <= binary.BigEndian.Uint64(value), nil
}

// requestHalt makes the leader append a kindHalt entry. If that is lost, the next check of the mark repeats it.
func (r *replica) requestHalt(reason string) {
	switch {
	case r.status.HaltReason != "":
	case r.isLeader():
		r.group.logger.Error("the group has lost committed entries, and halts until 'mobula admin restore'", "reason", reason)
		_ = r.node.Propose(append([]byte{kindHalt}, reason...))
	case r.status.Leader != 0:
		r.getPeer(r.status.Leader).getEnvelope().HaltReason = reason
	}
}

func describeLoss(holder string, mark entryID) string {
	_, term := SplitTerm(mark.term)
	return fmt.Sprintf("node %s has seen entry %d of term %d", holder, mark.index, term)
}

func (g *Group) newHaltedError(reason string) error {
	return rpc.Errorf(rpc.NotReady, "group %d has lost metadata and is halted until 'mobula admin restore': %s, which its history lacks", g.config.ID, reason)
}
