// Package format numbers the stored formats. One version covers everything that a node stores, and each file,
// database and log command repeats the version that wrote it, so that no single lost file hides it.
//
// A binary reads every version up to its own and writes only the active one. Anything else is ErrUnsupported, which is never
// damage: the reader stops, and discards and repairs nothing. See docs/formats.md.
package format

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// The versions. A released number never changes its meaning.
const (
	// Version1 is the format of the first release.
	Version1 = 1
	// Version2 is the format of the second release.
	Version2 = 2
	// Version3 is the format of the third release.
	Version3 = 3
	// Version4 is the format of the fourth release.
	Version4 = 4
	// Version5 is the format of the fifth release.
	Version5 = 5

	// Current is the newest version that this binary knows. Only GetActive says what it may write.
	Current = Version5
	// OldestActive is the oldest version that this binary can write, and so serve beside: Current, or the one before.
	OldestActive = Version4
)

// active belongs to the process, which is one node.
var active atomic.Uint32

// GetActive returns the version that this process writes. A binary whose Current is that version reads all of it.
func GetActive() uint32 { return max(active.Load(), OldestActive) }

// Activate raises the active version. Its caller has recorded version in the data directory, and calls do not overlap.
func Activate(version uint32) { active.Store(max(active.Load(), version)) }

// CanServeWith reports whether this process may exchange messages with one whose active and newest versions are given.
func CanServeWith(otherActive, otherNewest uint32) bool {
	return otherActive <= Current && otherActive >= OldestActive && otherNewest >= GetActive()
}

// ErrUnsupported marks intact data of a format that this binary does not know.
var ErrUnsupported = errors.New("unsupported format")

// CheckVersion returns ErrUnsupported unless this binary reads version. subject names the data.
func CheckVersion(subject string, version uint32) error {
	if version < Version1 || version > Current {
		return fmt.Errorf("%w: %s has format version %d, and this binary reads versions %d to %d; run the release that wrote it, or a later one",
			ErrUnsupported, subject, version, Version1, Current)
	}
	return nil
}
