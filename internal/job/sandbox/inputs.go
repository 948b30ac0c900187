package sandbox

import (
	"errors"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// inputStore makes inputPath hold one task's files. Small ones are written to
// a tmpfs, where creating a file takes no lock that other sandboxes share.
type inputStore struct {
	// memory is writableInput.
	memory int
	// prefix is empty, or a directory of inputPath with a final slash, which holds the files instead.
	prefix string
	// isMounted is set while files on disk cover inputPath.
	isMounted bool
	// isPresented is set from present to withdraw. A task that needs no process and opens no file never sets it.
	isPresented bool
	// The last task's input stays open and linked, since rewriting its inode and pages costs less than creating them. reusedName is "" without one.
	reusedFile int
	reusedName string
}

func (s *inputStore) open() (err error) {
	s.memory, err = openDirectory(unix.AT_FDCWD, writableInput)
	return err
}

func (s *inputStore) present(request *sandboxpb.Request) error {
	if s.isPresented {
		return nil
	}
	s.isPresented = true
	if err := s.replaceInput(request.Files); err != nil {
		return err
	}
	for _, sidecar := range getSidecars(request) {
		descriptor, err := s.createFile(s.prefix + string(sidecar.Name))
		if err == nil {
			err = writeContent(descriptor, sidecar)
		}
		if closeAll(descriptor); err != nil {
			return err
		}
	}
	if s.isMounted = len(request.InputName) > 0 && len(request.Files) == 0 || request.HasInputTree; s.isMounted {
		if err := s.createParents(s.prefix); err != nil {
			return err
		}
		return runPrivileged(func() error { return mountPrivateView(linkedInputPath, emptyPath, inputPath+"/"+s.prefix) })
	}
	return nil
}

func getSidecars(request *sandboxpb.Request) []*sandboxpb.File {
	return request.Files[min(1, len(request.Files)):]
}

// replaceInput replaces the last task's input with the first of files, or removes it.
func (s *inputStore) replaceInput(files []*sandboxpb.File) (err error) {
	if s.reusedName != "" && (len(files) == 0 || path.Dir(s.prefix+string(files[0].Name)) != path.Dir(s.reusedName)) {
		s.reusedName, err = "", errors.Join(unix.Close(s.reusedFile), s.removeFile(s.reusedName))
	}
	if err != nil || len(files) == 0 {
		return err
	}
	previousName := s.reusedName
	if s.reusedName = s.prefix + string(files[0].Name); previousName == "" {
		s.reusedFile, err = s.createFile(s.reusedName)
	} else if s.reusedName != previousName {
		// A rename would take a lock of the whole kernel.
		err = errors.Join(unix.Linkat(s.memory, previousName, s.memory, s.reusedName, 0), unix.Unlinkat(s.memory, previousName, 0))
	}
	if err != nil {
		return err
	}
	return writeContent(s.reusedFile, files[0])
}

func (s *inputStore) createFile(name string) (int, error) {
	if err := s.createParents(name); err != nil {
		return -1, err
	}
	return unix.Openat(s.memory, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o444)
}

func writeContent(descriptor int, file *sandboxpb.File) error {
	data := file.Data
	for offset := 0; offset < len(data); {
		count, err := unix.Pwrite(descriptor, data[offset:], int64(offset))
		if err != nil {
			return err
		}
		offset += count
	}
	if err := unix.Ftruncate(descriptor, int64(len(data))); err != nil {
		return err
	}
	modified := unix.NsecToTimeval(time.UnixMilli(file.ModifiedUnixMs).UnixNano())
	return unix.Futimes(descriptor, []unix.Timeval{modified, modified})
}

func (s *inputStore) withdraw(request *sandboxpb.Request) error {
	if !s.isPresented {
		return nil
	}
	s.isPresented = false
	if s.isMounted {
		err := runPrivileged(func() error { return unix.Unmount(inputPath+"/"+s.prefix, unix.MNT_DETACH) })
		if err != nil || s.prefix == "" {
			return err
		}
		return unix.Unlinkat(s.memory, s.prefix, unix.AT_REMOVEDIR)
	}
	for _, file := range getSidecars(request) {
		if err := s.removeFile(s.prefix + string(file.Name)); err != nil {
			return err
		}
	}
	return nil
}
