package blob

// An empty file beside a large copy keeps its corruptFlag across a restart. The cause may have been
// a fault of the disk that is over, so a start verifies each such copy again in the background.

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/durable"
)

const corruptSuffix = ".corrupt"

// createCorruptionMarker may leave the marker of a copy that has just been deleted, which the next start removes.
func (s *Store) createCorruptionMarker(e entry) {
	if s.beginOperation() != nil {
		return
	}
	defer s.operations.Done()
	marker, err := s.fs.Create(s.getLargePath(e)+corruptSuffix, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(marker.Close(), durable.SyncDirectory(s.fs, s.largeDirectory))
	}
	if err != nil {
		s.logger.Warn("the corruption of a copy is recorded only in memory", "copy", e.getKey().String(), "error", err)
	}
}

// verifyMarkedCopies clears the flag of each of markedCopies that is intact.
func (s *Store) verifyMarkedCopies() {
	for _, e := range s.markedCopies {
		c, err := s.loadLargeCopy(e.getKey())
		if err != nil {
			continue
		}
		if c.entry.number == e.number && c.verifyOnDisk(s.ctx) == nil {
			s.removePaths(c.path + corruptSuffix)
			s.mutex.Lock()
			if current := s.findCurrent(e); current != nil {
				current.location &^= corruptFlag
			}
			s.mutex.Unlock()
		}
		c.release()
	}
}
