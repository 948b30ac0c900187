package simulation

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// imageFileName names a stopped node's disk image inside its real data directory. A fault that empties that
// directory, or restores an older copy of it, so does the same to the disk.
const imageFileName = "disk-image"

// imageStore holds the disks of stopped nodes.
type imageStore struct {
	random *rand.Rand
	images []*disk
}

// takeImage returns what a power loss would leave: the synced data, and none, half or all of the rest.
func (s *imageStore) takeImage(source *disk) *disk {
	// The files differ between runs, so they must not advance the store's own generator.
	return source.cloneAfterCrash(rand.New(rand.NewPCG(s.random.Uint64(), 0)), 50*s.random.IntN(3))
}

func (s *imageStore) saveImage(directory string, image *disk) error {
	s.images = append(s.images, image)
	return os.WriteFile(filepath.Join(directory, imageFileName), []byte(strconv.Itoa(len(s.images)-1)), 0o600)
}

// loadDisk returns a copy of the image that directory names, or an empty disk on which directory is durable.
func (s *imageStore) loadDisk(directory string) (*disk, error) {
	random := rand.New(rand.NewPCG(0, 0))
	text, err := os.ReadFile(filepath.Join(directory, imageFileName))
	if os.IsNotExist(err) {
		created := &disk{MemFS: vfs.NewCrashableMem()}
		err = created.MkdirAll(directory, 0o700)
		return created.cloneAfterCrash(random, 100), err
	} else if err != nil {
		return nil, err
	}
	index, err := strconv.Atoi(string(text))
	if err != nil {
		return nil, err
	}
	return s.images[index].cloneAfterCrash(random, 0), nil
}

// EditFiles implements soak.FileEditor.
func (c *Cluster) EditFiles(directory string, edit func(data []byte)) error {
	image, err := c.images.loadDisk(directory)
	if err != nil {
		return err
	}
	for _, n := range image.inodes {
		data := make([]byte, n.current.size)
		if _, err := n.readAt(data, 0); err != nil {
			return err
		}
		edit(data)
		n.writeAt(data, 0)
		n.sync()
	}
	return errors.Join(os.MkdirAll(directory, 0o700), c.images.saveImage(directory, image))
}
