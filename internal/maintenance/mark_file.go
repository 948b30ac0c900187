package maintenance

// The marks are written in place to two files in turn, so a save costs one fdatasync, needs no free space and
// cannot destroy the previous one. The intact file with the higher serial number counts.
//
//	marks-0, marks-1: CRC-32 of the payload u32 | its length u32 | maintenancepb.MarkState

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
)

const (
	markFileCount       = 2
	markFileHeaderBytes = 8
)

type markFile struct {
	fs        vfs.FS
	directory string
	// serial is that of the last saved state, and saveCount the saves of this run.
	serial, saveCount uint64
}

// openMarkFile returns an empty state if no file is intact.
func openMarkFile(fs vfs.FS, directory string) (*markFile, *maintenancepb.MarkState) {
	f, newest := &markFile{fs: fs, directory: directory}, &maintenancepb.MarkState{}
	for slot := range uint64(markFileCount) {
		if state := f.readState(slot); state.GetSerial() > f.serial {
			f.serial, newest = state.Serial, state
		}
	}
	return f, newest
}

func (f *markFile) getPath(serial uint64) string {
	return f.fs.PathJoin(f.directory, fmt.Sprintf("marks-%d", serial%markFileCount))
}

// readState returns nil for an absent or damaged file.
func (f *markFile) readState(slot uint64) *maintenancepb.MarkState {
	file, err := f.fs.Open(f.getPath(slot))
	if err != nil {
		return nil
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil || len(content) < markFileHeaderBytes {
		return nil
	}
	payload, state := content[markFileHeaderBytes:], &maintenancepb.MarkState{}
	payload = payload[:min(len(payload), int(binary.BigEndian.Uint32(content[4:])))]
	if crc32.ChecksumIEEE(payload) != binary.BigEndian.Uint32(content) || state.UnmarshalVT(payload) != nil {
		return nil
	}
	return state
}

func (f *markFile) saveState(state *maintenancepb.MarkState) error {
	state.Serial = f.serial + 1
	payload, err := state.MarshalVT()
	if err != nil {
		return err
	}
	if f.saveCount == 0 {
		if err := durable.CreateDirectory(f.fs, f.directory); err != nil {
			return err
		}
	}
	file, err := f.fs.OpenReadWrite(f.getPath(state.Serial), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(payload)), uint32(len(payload)))
	_, err = file.WriteAt(append(header, payload...), 0)
	if err = errors.Join(err, file.SyncData(), file.Close()); err == nil && f.saveCount < markFileCount {
		err = durable.SyncDirectory(f.fs, f.directory)
	}
	if err == nil {
		f.serial, f.saveCount = state.Serial, f.saveCount+1
	}
	return err
}
