package sandbox

import (
	"errors"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// listInputFiles returns the files that the task sees in inputPath, under their final names, and describes the first in
// request. It returns none for a task with an InputTree.
func (s *Sandbox) listInputFiles(request *sandboxpb.Request, task Task) (files []File, failure *api.TaskError) {
	if task.Input != nil {
		files, failure = normalizeNames(append([]File{*task.Input}, task.Sidecars...))
		// JSON cannot hold what normalizeNames has left of a character.
		for index := 0; s.spec.IsWorker && index < len(files); index++ {
			files[index].Name = strings.ToValidUTF8(files[index].Name, "")
		}
	}
	if failure == nil && len(task.RowFiles) > 0 {
		files = append(files, task.RowFiles...)
		failure = checkTreeNames(files, api.InputUnavailable)
	}
	if failure != nil || len(files) == 0 {
		return nil, failure
	}
	request.InputName, request.IsRowInput = []byte(files[0].Name), task.Input == nil
	return files, nil
}

// createParents creates the directories above the file name.
func (s *inputStore) createParents(name string) error {
	for index := range len(name) {
		if name[index] != '/' {
			continue
		}
		if err := unix.Mkdirat(s.memory, name[:index], directoryMode); err != nil && !errors.Is(err, unix.EEXIST) {
			return err
		}
	}
	return nil
}

// removeFile also removes the directories that it leaves empty.
func (s *inputStore) removeFile(name string) error {
	err := unix.Unlinkat(s.memory, name, 0)
	for name = path.Dir(name); err == nil && name != "."; name = path.Dir(name) {
		if err = unix.Unlinkat(s.memory, name, unix.AT_REMOVEDIR); errors.Is(err, unix.ENOTEMPTY) {
			return nil
		}
	}
	return err
}
