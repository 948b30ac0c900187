package agent

import (
	"errors"
	"os"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/writtenfile"
	"github.com/mobula-store/mobula/internal/rpc"
)

// spaceCheckInterval is the number of bytes that a spool writes between checks of the disk's free space.
const spaceCheckInterval = 16 << 20

// spool holds temporary bytes: in memory up to blob.MaxSmallSize, and in a file beyond.
type spool struct {
	directory string
	// getFreeSize returns the free space outside the reserve of the node's store.
	getFreeSize func() uint64
	data        []byte
	file        *os.File
	// allowance is the number of bytes left before the next check of free space.
	allowance int
	// checksum covers the bytes written.
	checksum uint64
}

func (a *Agent) newSpool() *spool {
	return &spool{directory: a.config.Directory, getFreeSize: func() uint64 { return a.config.Store.GetUsage().FreeBytes }}
}

func (s *spool) Write(data []byte) (int, error) {
	if s.file == nil && len(s.data)+len(data) <= blob.MaxSmallSize {
		s.data, s.checksum = append(s.data, data...), checksum.Update(s.checksum, data)
		return len(data), nil
	}
	if err := s.moveToDisk(); err != nil {
		return 0, err
	}
	if s.allowance -= len(data); s.allowance < 0 {
		if s.getFreeSize() < uint64(len(data))+spaceCheckInterval {
			return 0, rpc.Errorf(rpc.NoSpace, "no space for a task's temporary file outside the storage reserve")
		}
		s.allowance = spaceCheckInterval
	}
	count, err := s.file.Write(data)
	s.checksum = checksum.Update(s.checksum, data[:count])
	return count, err
}

// verifyContent follows the last read of the spool, and fails if its file has other bytes than were written.
func (s *spool) verifyContent() error {
	if s.file == nil {
		return nil
	}
	sum, err := computeFileChecksum(s.getFile(""))
	if err == nil && sum != s.checksum {
		return errors.New("a temporary file of the task fails its checksum")
	}
	return err
}

func (s *spool) moveToDisk() (err error) {
	if s.file != nil {
		return nil
	}
	if s.file, err = os.CreateTemp(s.directory, "spool-"); err != nil {
		return err
	}
	_, err = s.file.Write(s.data)
	s.data = nil
	return err
}

// finish ends the writing and sets the file's permissions.
func (s *spool) finish(mode os.FileMode) error {
	if s.file == nil {
		return nil
	}
	if mode&0o111 != 0 {
		return errors.Join(s.file.Chmod(mode), writtenfile.Close(s.file))
	}
	return errors.Join(s.file.Chmod(mode), s.file.Close())
}

// getFile returns the finished spool as a task's file.
func (s *spool) getFile(name string) sandbox.File {
	if s.file != nil {
		return sandbox.File{Name: name, Path: s.file.Name()}
	}
	return sandbox.File{Name: name, Data: s.data}
}

// remove deletes the file, if any. A file that remains is deleted at the next start.
func (s *spool) remove() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
	}
}
