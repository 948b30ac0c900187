package simulation

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// imageFileName names a stopped node's disk image inside its real data directory. A fault that empties that
// directory, or restores an older copy of it, so does the same to the disk.
const imageFileName = "disk-image"

// disk is an in-memory file system that reports a size.
type disk struct{ *vfs.MemFS }

func (disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

// imageStore holds the disks of stopped nodes.
type imageStore struct {
	random *rand.Rand
	images []*vfs.MemFS
}

// takeImage returns what a power loss would leave: the synced data, and a random share of the rest.
func (s *imageStore) takeImage(source disk) *vfs.MemFS {
	return source.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * s.random.IntN(3), RNG: rand.New(rand.NewPCG(s.random.Uint64(), uint64(time.Now().UnixNano())))})
}

func (s *imageStore) saveImage(directory string, image *vfs.MemFS) error {
	s.images = append(s.images, image)
	return os.WriteFile(filepath.Join(directory, imageFileName), []byte(strconv.Itoa(len(s.images)-1)), 0o600)
}

func (s *imageStore) loadDisk(directory string) (disk, error) {
	text, err := os.ReadFile(filepath.Join(directory, imageFileName))
	if os.IsNotExist(err) {
		return newDisk(directory)
	} else if err != nil {
		return disk{}, err
	}
	index, err := strconv.Atoi(string(text))
	if err != nil {
		return disk{}, err
	}
	return disk{s.images[index].CrashClone(vfs.CrashCloneCfg{})}, nil
}

// newDisk returns a disk on which directory is durable.
func newDisk(directory string) (disk, error) {
	created := vfs.NewCrashableMem()
	if err := created.MkdirAll(directory, 0o700); err != nil {
		return disk{}, err
	}
	return disk{created.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})}, nil
}
