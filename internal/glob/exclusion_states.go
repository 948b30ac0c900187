package glob

import (
	"encoding/binary"
	"slices"

	"github.com/bmatcuk/doublestar/v4"
)

// ExclusionState stands for all directories below which the same paths are excluded. Their number is finite, so a
// walk that visits each directory once in each state ends, whatever cycles its links form.
// It is a sorted sequence of positions: the indexes of an alternative and of its next segment, in 32 bits each.
type ExclusionState string

const (
	// NothingExcluded is the state of a directory below which no path matches.
	NothingExcluded ExclusionState = ""
	// AllExcluded is the state of a path that matches, and of all below it.
	AllExcluded ExclusionState = "all"

	positionSize = 8
)

func encodeState(positions []uint64) ExclusionState {
	slices.Sort(positions)
	var state []byte
	for _, position := range slices.Compact(positions) {
		state = binary.BigEndian.AppendUint64(state, position)
	}
	return ExclusionState(state)
}

// GetRootState returns the state of the directory to which the patterns are relative.
func (e Exclusions) GetRootState() ExclusionState {
	positions := make([]uint64, len(e))
	for index := range e {
		positions[index] = uint64(index) << 32
	}
	return encodeState(positions)
}

// AdvanceState returns the state of the entry name of a directory that has state.
func (e Exclusions) AdvanceState(state ExclusionState, name string, isDirectory bool) ExclusionState {
	if state == AllExcluded {
		return state
	}
	var next []uint64
	for ; state != ""; state = state[positionSize:] {
		position := binary.BigEndian.Uint64([]byte(state[:positionSize]))
		alternative := e[position>>32]
		segments := alternative.segments[uint32(position):]
		for ; len(segments) > 1 && segments[0] == "**"; segments, position = segments[1:], position+1 {
			if isDirectory {
				next = append(next, position)
			}
		}
		switch {
		case !isDirectory && (len(segments) > 1 || alternative.isDirectoryOnly) || !doublestar.MatchUnvalidated(segments[0], name):
		case len(segments) == 1, len(segments) == 2 && segments[1] == "*" && !alternative.isDirectoryOnly:
			return AllExcluded
		default:
			next = append(next, position+1)
		}
	}
	return encodeState(next)
}
