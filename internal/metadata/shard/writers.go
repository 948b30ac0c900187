package shard

import (
	"slices"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// The states of an open sequence, stored in Writer.states.
const (
	sequenceUndecided = iota
	sequenceDeferred
	// sequenceSucceeded needs no row of its own, so the common write costs no put and no delete.
	sequenceSucceeded
	// sequenceHasOutcome has a row in tableOutcome.
	sequenceHasOutcome
	// sequenceStaged has a pending write that is not finalized.
	sequenceStaged
	// sequenceAborted is undecided, except that it cannot be staged.
	sequenceAborted
	// sequenceUnverified is finalized, and one of its copies may be missing.
	sequenceUnverified
)

// getWriter returns a row with ID 0 for a writer that is unknown or expired.
func (m *Machine) getWriter(id uint64, forUpdate bool) *metadatapb.Writer {
	return getCachedRow[metadatapb.Writer](m, makeKey(tableWriter, id, ""), forUpdate)
}

// findSequence returns the position of sequence in writer.States, if the writer has reported it as open.
func findSequence(writer *metadatapb.Writer, sequence uint64) (position int, open bool) {
	progress := writer.GetProgress()
	if sequence >= progress.GetMark() {
		return 0, false
	}
	return slices.BinarySearch(progress.OpenDistances, progress.Mark-sequence)
}

// recordProgress closes the sequences that command reports as closed. It returns false if the writer has expired,
// or if the shard has lost the writer's history: closing those sequences would make orphans of all its confirmed
// writes. It also refuses a report that the writer cannot have made, by which a storage node could decide another's
// sequence, or one twice.
func (m *Machine) recordProgress(command *metadatapb.Command) bool {
	known := m.getWriter(command.Writer, false)
	if known.Id == 0 && (command.Progress.GetRegistered() || m.hasRow(makeKey(tableExpiredWriter, command.Writer, ""))) {
		return false
	}
	if known.Id != 0 && m.HasVersion(format.Version4) &&
		(known.Node != command.Node || reopensSequence(known, command.Progress)) {
		return false
	}
	writer := m.getWriter(command.Writer, true)
	writer.Id, writer.Node = command.Writer, command.Node
	writer.LastActiveUnixMs = max(writer.LastActiveUnixMs, command.UnixMs)
	previous, next := writer.Progress, command.Progress
	if next.GetRevision() <= previous.GetRevision() {
		return true
	}
	states := make([]byte, len(next.OpenDistances))
	position := 0
	for previousPosition, distance := range previous.GetOpenDistances() {
		sequence, state := previous.Mark-distance, writer.States[previousPosition]
		for position < len(states) && next.Mark-next.OpenDistances[position] > sequence {
			position++
		}
		if position < len(states) && next.Mark-next.OpenDistances[position] == sequence {
			states[position] = state
		} else if state == sequenceHasOutcome {
			m.deleteRow(makeSequenceKey(tableOutcome, writer.Id, sequence))
		} else if len(m.unstagedFiles) > 0 {
			m.stageFile(m.unstagedFiles[WriteKey{writer.Id, sequence}])
		}
	}
	m.saveReservations()
	writer.Progress, writer.States = next, states
	return true
}

// reopensSequence reports whether next is a later report in which a sequence that writer has closed is not closed.
func reopensSequence(writer *metadatapb.Writer, next *metadatapb.Progress) bool {
	if next.GetRevision() <= writer.Progress.GetRevision() {
		return false
	}
	mark := writer.Progress.GetMark()
	if next.Mark < mark || !slices.IsSorted(next.OpenDistances) {
		return true
	}
	return slices.ContainsFunc(next.OpenDistances, func(distance uint64) bool {
		if next.Mark-distance >= mark {
			return false
		}
		_, isOpen := findSequence(writer, next.Mark-distance)
		return !isOpen
	})
}

// setSequenceState does nothing if the sequence is closed or its writer has expired.
func (m *Machine) setSequenceState(mutation *metadatapb.Mutation, state byte) bool {
	position, open := findSequence(m.getWriter(mutation.Writer, false), mutation.Sequence)
	if open {
		m.getWriter(mutation.Writer, true).States[position] = state
	}
	return open
}

// recordOutcome makes outcome the answer to every later delivery of mutation.
func (m *Machine) recordOutcome(mutation *metadatapb.Mutation, outcome *metadatapb.Outcome) {
	if outcome == nil {
		m.setSequenceState(mutation, sequenceSucceeded)
	} else if m.setSequenceState(mutation, sequenceHasOutcome) {
		m.putRow(makeSequenceKey(tableOutcome, mutation.Writer, mutation.Sequence), outcome)
	}
}

// expireWriter closes all of a writer's sequences for good, whether or not the shard has heard from it.
func (m *Machine) expireWriter(id uint64) {
	m.stageFiles(func(ticket WriteKey) bool { return ticket.Writer == id })
	m.scanPrefix(makeKey(tableOutcome, id, ""), func(key, _ []byte) { m.deleteRow(key) })
	m.deleteCachedRow(makeKey(tableWriter, id, ""))
	m.putValue(makeKey(tableExpiredWriter, id, ""), nil)
}
