package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
)

// spareRunner is the part of a sandbox that does not depend on the job: empty directories, namespaces and a process that
// waits for its setup. It has run no task. A node prepares one whenever it closes a sandbox, which is when a job has ended.
type spareRunner struct {
	directory string
	runner    *runnerHandle
}

type spareSlot struct {
	// mutex is held while a spare is prepared. takeSpare does not wait for that.
	mutex    sync.Mutex
	spare    spareRunner
	isClosed bool
}

// takeSpare returns the zero value if there is no spare.
func (m *Manager) takeSpare() (spare spareRunner) {
	if m.spareSlot.mutex.TryLock() {
		spare, m.spareSlot.spare = m.spareSlot.spare, spareRunner{}
		m.spareSlot.mutex.Unlock()
	}
	return spare
}

// prepareSpare ignores errors, since the next sandbox meets and reports them.
func (m *Manager) prepareSpare() {
	slot := &m.spareSlot
	if !m.config.KeepsSpare || !slot.mutex.TryLock() {
		return
	}
	defer slot.mutex.Unlock()
	if slot.isClosed || slot.spare.runner != nil {
		return
	}
	spare := spareRunner{runner: &runnerHandle{requests: frameWriter{socket: -1}}}
	var err error
	if spare.directory, err = m.createDirectory(); err == nil && spare.runner.launch(&m.launcher, spare.directory) == nil {
		slot.spare = spare
	} else {
		m.removeSpare(spare)
	}
}

func (m *Manager) closeSpareSlot() {
	m.spareSlot.mutex.Lock()
	defer m.spareSlot.mutex.Unlock()
	if m.spareSlot.spare.runner != nil {
		m.removeSpare(m.spareSlot.spare)
	}
	m.spareSlot.spare, m.spareSlot.isClosed = spareRunner{}, true
}

func (m *Manager) removeSpare(spare spareRunner) {
	spare.runner.stop()
	m.removeDirectory(spare.directory)
}

// createDirectory returns the path of a sandbox's directory, also with an error.
func (m *Manager) createDirectory() (string, error) {
	directory := filepath.Join(m.config.Directory, m.allocateName())
	for _, name := range []string{"", assetsDirectory, inputDirectory, rootDirectory, scratchDirectory} {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.Mkdir(path, 0o755), os.Chmod(path, 0o755)); err != nil {
			return directory, err
		}
	}
	uid, gid := getTaskHostIDs()
	return directory, os.Chown(filepath.Join(directory, scratchDirectory), uid, gid)
}

func (m *Manager) removeDirectory(directory string) {
	if err := errors.Join(removeContents(directory), os.Remove(directory)); err != nil {
		m.config.Logger.Warn("cannot remove sandbox directory", "directory", directory, "error", err)
	}
}
