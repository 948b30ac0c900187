package consensus

// Formats 1 to 3 wrote tables of Pebble's version 4, which remain until a compaction replaces them. Their footer has no
// checksum. Pebble detects each flipped bit there through the blocks that the footer names, except the one that turns
// version 4 into 5: it then panics. No release has written version 5. See journal/library-contracts.md.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A table ends with version[4] magic[8].
	tableVersionOffset  = 12
	damagedTableVersion = 5
)

// Open refuses a table whose footer would make Pebble panic.
func (fs databaseFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	if err := checkTableVersion(file); err != nil {
		return nil, errors.Join(fmt.Errorf("table %s: %w", name, err), file.Close())
	}
	return file, nil
}

func checkTableVersion(file vfs.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() < tableVersionOffset {
		return err // Pebble reports a short table.
	}
	var version [4]byte
	if _, err := file.ReadAt(version[:], info.Size()-tableVersionOffset); err != nil {
		return err
	}
	if binary.LittleEndian.Uint32(version[:]) == damagedTableVersion {
		return fmt.Errorf("%w: the footer has version %d, expected 4 or 6", pebble.ErrCorruption, damagedTableVersion)
	}
	return nil
}
