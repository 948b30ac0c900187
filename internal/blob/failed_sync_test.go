package blob

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

// cleanPageFS is Linux after a failed fsync and the death of its process: a segment's pages are
// readable and clean, so an fsync writes nothing unless they have been written again.
type cleanPageFS struct{ vfs.FS }

type cleanPageFile struct {
	vfs.File
	isDirty bool
}

func (fs cleanPageFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return &cleanPageFile{File: file}, err
}

func (fs cleanPageFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return &cleanPageFile{File: file}, err
}

func (f *cleanPageFile) WriteAt(data []byte, offset int64) (int, error) {
	f.isDirty = true
	return f.File.WriteAt(data, offset)
}

func (f *cleanPageFile) SyncData() error {
	if !f.isDirty {
		return nil
	}
	return f.File.SyncData()
}

// failSegmentSyncs also fails the creation of index files, as if the process had died first.
func failSegmentSyncs(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSync(operation) && strings.HasSuffix(operation.Path, segmentSuffix) {
			return syscall.EIO
		}
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "incoming") {
			return syscall.EIO
		}
		return nil
	}))
}

func TestRecoveryIndexesNoRecordThatAFailedSyncLeftInThePageCache(t *testing.T) {
	disk, data := vfs.NewCrashableMem(), makeData(1, 5000)
	store := openTestStore(t, Config{FS: failSegmentSyncs(disk)}, manualTuning)
	// Without live records, Close would remove the segment.
	segment, err := store.createSegment()
	require.NoError(t, err)
	segment.liveBytes, store.appender.active = 1, segment
	requireCode(t, rpc.NotReady, storeData(store, 1, data))
	_ = store.Close() // It reports the index file.

	store = openTestStore(t, Config{FS: failSegmentSyncs(disk)}, manualTuning)
	requireCode(t, rpc.Corrupt, store.CheckCopy(t.Context(), makeID(1), false))
	_ = store.Close()

	store = openTestStore(t, Config{FS: cleanPageFS{disk}}, manualTuning)
	requireStored(t, store, 1, data)
	requireStored(t, openTestStore(t, Config{FS: disk.CrashClone(vfs.CrashCloneCfg{})}, manualTuning), 1, data)
}
