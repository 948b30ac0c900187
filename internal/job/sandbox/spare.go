package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// initialSpareInterval spreads a starting node's spares, since building them takes locks of the whole kernel.
const initialSpareInterval = time.Second

// spareRunner is the part of a sandbox that does not depend on the job: empty directories, namespaces, a root file system, a cgroup and
// a process that waits for its setup. It has run no task. A node prepares spares at its start and whenever it closes a sandbox,
// whose root they then have.
type spareRunner struct {
	directory string
	runner    *runnerHandle
	root      Root
}

type spareStock struct {
	runners chan spareRunner
	// mutex is held while spares are prepared. takeSpare does not wait for that.
	mutex    sync.Mutex
	isClosed bool
}

// describeMountSources changes whenever a new root file system could differ from an earlier one, whose
// mounts keep the directories and files that their paths named at that time.
func (m *Manager) describeMountSources() string {
	description, _ := os.ReadFile("/proc/self/mountinfo")
	binPaths := filepath.SplitList(systemPathValue)
	for _, path := range slices.Concat(expandPatterns(imagefile.HostPatterns), m.config.ToolDirectories, binPaths) {
		var status unix.Stat_t
		_ = unix.Stat(path, &status) // An absent path is described by zeros.
		description = fmt.Appendln(description, path, status.Dev, status.Ino, status.Ctim)
	}
	return string(description)
}

// takeSpare returns the zero value if there is no spare that suits spec. It removes the spares of other roots, and those whose mounts are outdated.
func (m *Manager) takeSpare(spec Spec) spareRunner {
	for !spec.HasTerminal {
		select {
		case spare := <-m.spares.runners:
			if spare.root.equals(spec.Root) && spare.runner.mountSources == m.describeMountSources() {
				return spare
			}
			spare.runner.stop()
			m.removeDirectory(spare.directory)
		default:
			return spareRunner{}
		}
	}
	return spareRunner{}
}

// prepareSpare adds one spare if there is room. It ignores errors, since the next sandbox meets and reports them.
func (m *Manager) prepareSpare(root Root) {
	m.spares.mutex.Lock()
	defer m.spares.mutex.Unlock()
	if m.spares.isClosed || len(m.spares.runners) == cap(m.spares.runners) {
		return
	}
	spare := spareRunner{root: root}
	var err error
	if spare.directory, err = m.createDirectory(); err == nil {
		spare.runner, err = m.prepareRunner(spare.directory, root, false)
	}
	if err != nil {
		m.removeDirectory(spare.directory)
		return
	}
	m.spares.runners <- spare
}

func (m *Manager) closeSpares() {
	m.spares.mutex.Lock()
	defer m.spares.mutex.Unlock()
	m.spares.isClosed = true
	for spare := m.takeSpare(Spec{}); spare.runner != nil; spare = m.takeSpare(Spec{}) {
		spare.runner.stop()
		m.removeDirectory(spare.directory)
	}
}

// createDirectory returns the path of a sandbox's directory, also with an error.
func (m *Manager) createDirectory() (string, error) {
	directory := filepath.Join(m.config.Directory, m.allocateName())
	for _, name := range []string{"", inputDirectory, rootDirectory, scratchDirectory} {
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
