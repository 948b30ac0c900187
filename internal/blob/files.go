package blob

import (
	"errors"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/rpc"
)

const directoryMode = 0o700

func readFull(file vfs.File, buffer []byte, offset int64) error {
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return err
	}
	return nil
}

func readPathAt(fileSystem vfs.FS, path string, buffer []byte, offset int64) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return classifyReadError(path, err)
	}
	defer file.Close()
	return classifyReadError(path, readFull(file, buffer, offset))
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	content := make([]byte, info.Size())
	return content, readPathAt(fileSystem, path, content, 0)
}

// replaceFile replaces the content of path atomically. It does not sync the directory.
func replaceFile(fileSystem vfs.FS, temporaryPath, path string, content []byte) error {
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // OpenStore removes it otherwise.
	}
	return err
}

// removePaths removes files or directories. A failure only leaks space, until retryRemovals or the next OpenStore.
func (s *Store) removePaths(paths ...string) {
	for _, path := range paths {
		err := s.fs.RemoveAll(path)
		// Only a directory's removal needs a descriptor. These names are never used again.
		if isResourceError(err) && (s.fs.PathDir(path) == s.incomingDirectory || strings.HasSuffix(path, partsSuffix)) {
			s.mutex.Lock()
			s.failedRemovals = append(s.failedRemovals, path)
			s.mutex.Unlock()
		} else if err != nil {
			s.logger.Warn("removal failed", "path", path, "error", err)
		}
	}
}

func (s *Store) retryRemovals() {
	s.mutex.Lock()
	paths := s.failedRemovals
	s.failedRemovals = nil
	s.mutex.Unlock()
	s.removePaths(paths...)
}

// isResourceError reports whether err is about the process or the call, and so says nothing about the disk.
func isResourceError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && (errno.Temporary() || errno == syscall.ENOMEM || errno == syscall.EINVAL || errno == syscall.EBADF)
}

// classifyReadError distinguishes damage to an indexed file from a failure that says nothing about the file.
// File systems report damage with many codes, such as EIO, EBADMSG, EUCLEAN, ENOTDIR and ESTALE.
func classifyReadError(path string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF):
		return rpc.Errorf(rpc.Corrupt, "%s is truncated", path)
	case errors.Is(err, fs.ErrNotExist), errors.As(err, new(syscall.Errno)) && !isResourceError(err):
		return rpc.Errorf(rpc.Corrupt, "read %s: %w", path, err)
	default:
		return rpc.Errorf(rpc.NotReady, "read %s: %w", path, err)
	}
}

// classifyWriteError assigns a code to a file system error, and keeps the code of any other error.
func classifyWriteError(err error) error {
	switch {
	case rpc.GetCode(err) != rpc.Internal:
		return err
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return rpc.Errorf(rpc.NoSpace, "disk is full: %w", err)
	default:
		return rpc.Errorf(rpc.NotReady, "disk write failed: %w", err)
	}
}

// truncateFile does nothing on an in-memory file system, where files are neither padded nor preallocated.
func truncateFile(file vfs.File, size int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return syscall.Ftruncate(int(file.Fd()), size)
}

func makeReadOnly(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return syscall.Fchmod(int(file.Fd()), 0o444)
}

// statInode returns nil after an error, and on an in-memory file system.
func statInode(fileSystem vfs.FS, path string) *syscall.Stat_t {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil
	}
	inode, _ := info.Sys().(*syscall.Stat_t)
	return inode
}
