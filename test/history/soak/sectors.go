package soak

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/devcluster"
)

// The layout of internal/blob/parity.go.
const (
	sectorSize      = 4096
	chunkSize       = 1 << 20
	chunkParitySize = 3 * sectorSize
)

// DiskProvider is an optional part of a Cluster whose files are not on the machine's file system.
type DiskProvider interface {
	// GetDisk returns the file system of a running node.
	GetDisk(name string) vfs.FS
}

// sector is a range of a file of copies.
type sector struct {
	disk           vfs.FS
	path           string
	offset, length int
}

// damageLastCopies empties the storage nodes of one site, and gives the other site's files a bad sector each before
// the repair begins. Only their parity then has those bytes.
func (r *run) damageLastCopies() error {
	site := chooseItem(r, dataSites)
	var emptied, damaged []devcluster.NodeStatus
	var names []string
	for _, node := range r.nodes {
		if node.HasRole("storage") && node.Site == site {
			damaged = append(damaged, node)
		} else if node.HasRole("storage") {
			emptied, names = append(emptied, node), append(names, node.Name)
		}
	}
	r.noteTargets(names...)
	// The files differ between runs, so they must not advance the run's own generator.
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	if err := errors.Join(r.prepareFiles(), r.killNodes(names...)); err != nil {
		return err
	}
	sectors := r.chooseSectors(damaged, random)
	r.fault.Description += fmt.Sprintf(" and %d sectors", len(sectors))
	var err error
	if len(sectors) == 0 {
		err = errors.New("no file of copies has a valid parity")
	}
	for _, chosen := range sectors {
		err = errors.Join(err, chosen.overwrite())
	}
	for _, node := range emptied {
		err = errors.Join(err, r.emptyDisk(node.DataDirectory))
	}
	err = errors.Join(err, r.restoreNodes(names...), r.waitForRecovery(), r.holdFault(2*time.Second, dataSites, dataSites))
	return errors.Join(err, r.waitForCopies())
}

// prepareFiles stores a large copy, and seals the segments: the first collection moves the live records to new ones.
func (r *run) prepareFiles() error {
	_, err := r.putProbeKey(chunkSize + 5*sectorSize)
	for range 2 {
		err = errors.Join(err, r.collectGarbage())
	}
	return errors.Join(err, r.waitForRecovery(), r.waitForCopies())
}

// chooseSectors returns one sector of each file that its parity covers. It skips what it cannot read, since the nodes
// are running, and each node's newest segment, whose parity still changes.
func (r *run) chooseSectors(nodes []devcluster.NodeStatus, random *rand.Rand) (sectors []sector) {
	for _, node := range nodes {
		disk := vfs.Default
		if provider, isProvider := r.cluster.(DiskProvider); isProvider {
			disk = provider.GetDisk(node.Name)
		}
		segments := listFiles(disk, filepath.Join(node.DataDirectory, "blobs", "segments"), ".segment")
		paths := listFiles(disk, filepath.Join(node.DataDirectory, "blobs", "large"), ".data")
		for _, path := range append(paths, segments[:max(len(segments)-1, 0)]...) {
			data, parity := readFile(disk, path), readFile(disk, strings.TrimSuffix(path, filepath.Ext(path))+".parity")
			if len(data) > 0 && bytes.HasPrefix(parity, computeParity(data)) {
				offset := random.IntN(len(data)) / sectorSize * sectorSize
				sectors = append(sectors, sector{disk, path, offset, min(sectorSize, len(data)-offset)})
			}
		}
	}
	return sectors
}

func listFiles(disk vfs.FS, directory, extension string) (paths []string) {
	names, _ := disk.List(directory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if filepath.Ext(name) == extension {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

func readFile(disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	return data
}

func computeParity(data []byte) (parity []byte) {
	for chunk := range slices.Chunk(data, chunkSize) {
		stripes := make([]byte, chunkParitySize)
		for row := range slices.Chunk(chunk, chunkParitySize) {
			subtle.XORBytes(stripes, stripes, row)
		}
		parity = append(parity, stripes...)
	}
	return parity
}

// overwrite ignores a file that has been deleted meanwhile.
func (s sector) overwrite() error {
	file, err := s.openFile()
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, s.length), int64(s.offset))
	return errors.Join(err, file.Sync(), file.Close())
}

type sectorFile interface {
	io.WriterAt
	io.Closer
	Sync() error
}

// openFile creates no file, and also opens a read-only one.
func (s sector) openFile() (sectorFile, error) {
	info, err := s.disk.Stat(s.path)
	if err != nil {
		return nil, err
	}
	if s.disk != vfs.Default {
		return s.disk.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	}
	if err := os.Chmod(s.path, info.Mode()|0o200); err != nil {
		return nil, err
	}
	defer os.Chmod(s.path, info.Mode()) //nolint:errcheck // The file may have been deleted.
	return os.OpenFile(s.path, os.O_WRONLY, 0)
}
