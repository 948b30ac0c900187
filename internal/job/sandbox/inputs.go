package sandbox

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const diskInputPath = inputRootPath + "/" + diskInputName

// inputStore makes inputPath hold one task's files. Small ones are written to
// a tmpfs, where creating a file takes no lock that other sandboxes share.
type inputStore struct {
	// root and memory are writable views of inputRootPath and its memoryInputName.
	root, memory int
	selected     string
}

func (s *inputStore) open() (err error) {
	s.selected = memoryInputName
	if s.root, err = openDirectory(unix.AT_FDCWD, writableInput); err != nil {
		return err
	}
	s.memory, err = openDirectory(s.root, memoryInputName)
	return err
}

// present writes the input before its sidecars, so no index is older than its data.
func (s *inputStore) present(request *sandboxpb.Request) error {
	for _, file := range request.Files {
		if err := s.writeFile(file); err != nil {
			return err
		}
	}
	location := memoryInputName
	if len(request.InputName) > 0 && len(request.Files) == 0 || request.HasInputTree {
		location = diskInputName
		if err := runPrivileged(func() error { return mountPrivateView(linkedInputPath, emptyPath, diskInputPath) }); err != nil {
			return err
		}
	}
	if location == s.selected {
		return nil
	}
	s.selected = location
	return errors.Join(unix.Unlinkat(s.root, inputSelectorName, 0), unix.Symlinkat(location, s.root, inputSelectorName))
}

func (s *inputStore) writeFile(file *sandboxpb.File) error {
	descriptor, err := unix.Openat(s.memory, string(file.Name), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o444)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	for data := file.Data; len(data) > 0; {
		count, err := unix.Write(descriptor, data)
		if err != nil {
			return err
		}
		data = data[count:]
	}
	return nil
}

func (s *inputStore) withdraw(request *sandboxpb.Request) error {
	if s.selected == diskInputName {
		return runPrivileged(func() error { return unix.Unmount(diskInputPath, unix.MNT_DETACH) })
	}
	for _, file := range request.Files {
		if err := unix.Unlinkat(s.memory, string(file.Name), 0); err != nil {
			return err
		}
	}
	return nil
}
