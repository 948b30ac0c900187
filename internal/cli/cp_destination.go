package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/mobula-store/mobula/client"
)

// maxSymbolicLinkCount is the kernel's limit for one path.
const maxSymbolicLinkCount = 40

var (
	// descriptorPathPattern matches the resolved paths of open descriptors, and captures the process ID and the descriptor.
	descriptorPathPattern = regexp.MustCompile(`^/proc/(\d+)(?:/task/\d+)?/fd/(\d+)$`)
	// partialNamePattern matches both kinds of names of openPartialFile.
	partialNamePattern = regexp.MustCompile(`^\.mobula-([0-9a-f]+|[A-Z2-7]{26,})\.partial$`)
)

// isPartialDownload reports whether entry belongs to a running or interrupted download.
func isPartialDownload(entry fs.DirEntry) bool {
	return entry.Type().IsRegular() && partialNamePattern.MatchString(entry.Name())
}

// followLinks resolves the symbolic links of destination, which need not exist. It stops at a descriptor
// such as /dev/stdout: the file behind that link is open, with an offset and a mode, and must not be replaced.
func followLinks(destination string) (string, error) {
	for range maxSymbolicLinkCount {
		directory, name := filepath.Split(destination)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if errors.Is(err, fs.ErrNotExist) {
			return destination, nil
		} else if err != nil {
			return "", err
		}
		destination = filepath.Join(directory, name)
		target, err := os.Readlink(destination)
		if err != nil || descriptorPathPattern.MatchString(destination) {
			return destination, nil //nolint:nilerr // The path is absent or no link.
		}
		if destination = target; !filepath.IsAbs(target) {
			destination = directory + "/" + target
		}
	}
	return "", fmt.Errorf("%s: %w", destination, syscall.ELOOP)
}

type nopWriteCloser struct{ io.Writer }

func (nopWriteCloser) Close() error { return nil }

// openStream opens a result of followLinks that is a descriptor, a device or a pipe. It returns nil for a file that is to be replaced.
func (c *copier) openStream(destination string) (io.WriteCloser, error) {
	match := descriptorPathPattern.FindStringSubmatch(destination)
	if match == nil {
		if info, err := os.Stat(destination); err != nil || info.Mode().IsRegular() {
			return nil, nil //nolint:nilerr // The download creates the file, or reports why it cannot.
		}
		return os.OpenFile(destination, os.O_WRONLY, 0)
	}
	switch processID, _ := os.Readlink("/proc/self"); {
	case match[1] != processID:
		return os.OpenFile(destination, os.O_WRONLY|os.O_APPEND, 0)
	case match[2] == "1":
		return nopWriteCloser{c.stdout}, nil
	case match[2] == "2":
		return nopWriteCloser{c.stderr}, nil
	}
	descriptor, _ := strconv.Atoi(match[2])
	// Go opens its own descriptors, such as connections, with FD_CLOEXEC, and an inherited one cannot have it.
	if flags, _, errno := syscall.Syscall(syscall.SYS_FCNTL, uintptr(descriptor), syscall.F_GETFD, 0); errno != 0 || flags&syscall.FD_CLOEXEC != 0 {
		return nil, fmt.Errorf("descriptor %s was not passed to this command", match[2])
	}
	duplicate, err := syscall.Dup(descriptor)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), destination), nil
}

// fileID identifies a file under any of its names.
type fileID struct{ device, inode uint64 }

func getFileID(info fs.FileInfo) fileID {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{status.Dev, status.Ino}
}

// fileClaim identifies a file by its own ID, or one name of a file that has several by the ID of the parent directory.
type fileClaim struct {
	id   fileID
	name string
}

// checkReplaceable fails unless name is absent, a file, or a link to no directory. It also fails for a file that this command has
// written or kept for another key, as it would through a linked directory or where names ignore case. The caller holds directoryMutex.
func (c *copier) checkReplaceable(parent *os.Root, entry fileClaim) error {
	name := entry.name
	existing, err := parent.Lstat(name)
	switch {
	case err != nil:
		return nil //nolint:nilerr // The rename reports any error but absence.
	case existing.Mode().IsRegular():
		if key := cmp.Or(c.keyByFile[fileClaim{id: getFileID(existing)}], c.keyByFile[entry]); key != "" {
			return fmt.Errorf("key %q maps to the same local file; copy this one by itself to a file name of your choice", key)
		}
		return nil
	case existing.Mode()&fs.ModeSymlink != 0:
		if target, err := os.Stat(parent.Name() + "/" + name); err != nil || !target.IsDir() {
			return nil //nolint:nilerr // A dangling link is replaced.
		}
	}
	return fmt.Errorf("%s exists and is not a regular file", filepath.Join(parent.Name(), name))
}

// claimFile records that file is the download of key, and renames it from currentName to name in parent if they differ.
func (c *copier) claimFile(key string, file *os.File, parent *os.Root, currentName, name string) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	parentInfo, err := parent.Stat(".")
	if err != nil {
		return err
	}
	claim := fileClaim{getFileID(parentInfo), name}
	c.directoryMutex.Lock()
	defer c.directoryMutex.Unlock()
	if err := c.checkReplaceable(parent, claim); err != nil {
		return err
	}
	if currentName != name {
		if err := parent.Rename(currentName, name); err != nil {
			return err
		}
	}
	// Replacing one name of a file that has several leaves the others intact.
	if info.Sys().(*syscall.Stat_t).Nlink == 1 {
		claim = fileClaim{id: getFileID(info)}
	}
	c.keyByFile[claim] = key
	return nil
}

// copyPrefix copies between prefixes. If source lies inside destination, the keys under
// one subdirectory would be copied into source, over objects that may not have been read yet.
func (c *copier) copyPrefix(source, destination objectName) error {
	newOverlapError := func(key string) error {
		return fmt.Errorf("key %q would be copied to %q, inside source %s; copy through a prefix outside the source", key, destination.key+key[len(source.key):], source)
	}
	relativeSource, isNested := strings.CutPrefix(source.key, destination.key)
	if isNested = isNested && source.bucket == destination.bucket; isNested {
		for key, err := range (bucketKeys{c.invocation, source.bucket, listObjects}).ListKeys(source.key + relativeSource) {
			if err != nil {
				return err
			}
			return newOverlapError(key)
		}
	}
	return c.transferPrefix(source, func(object client.ObjectInfo, suffix string) error {
		defer c.progress.addProgress(object.Size)
		switch {
		case isNested && strings.HasPrefix(suffix, relativeSource):
			return newOverlapError(object.Key) // It was written during the copy.
		case destination.key+suffix == "" && object.Size == 0:
			return nil // A bucket needs no directory marker.
		}
		return c.copyObject(source.bucket, object, destination.join(suffix))
	})
}
