package soak

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	maxFlipsPerFile = 4
	// taskExitTimeout bounds how long a task may outlive its killed node.
	taskExitTimeout = 30 * time.Second
)

// damageDisk changes the data directory of a killed node, and waits until the node has been repaired.
func (r *run) damageDisk(node devcluster.NodeStatus, damage func(directory string) error) error {
	r.noteTargets(node.Name)
	// Healing is complete only if the other copies are intact now.
	if err := errors.Join(r.waitForCopies(), r.killNodes(node.Name)); err != nil {
		return err
	}
	if err := errors.Join(damage(node.DataDirectory), r.restoreNodes(node.Name)); err != nil {
		return err
	}
	if err := errors.Join(r.holdFault(2*time.Second, dataSites, dataSites), r.waitForRecovery()); err != nil {
		return err
	}
	return r.waitForCopies()
}

// loseStorageNode keeps a node down until its copies have been made again, and then returns it with its old disk.
func (r *run) loseStorageNode() error {
	return r.interruptNode(r.chooseNode("storage"), func(names ...string) error { return errors.Join(r.killNodes(names...), r.waitForCopies()) })
}

func (r *run) emptyDisk(directory string) error { return os.RemoveAll(directory) }

// replaceDirectory runs cp, because os.CopyFS keeps neither hard links nor modes.
func (r *run) replaceDirectory(source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if output, err := exec.CommandContext(r.ctx, "cp", "--archive", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", source, err, output)
	}
	return nil
}

// saveDisk restarts a node and keeps a copy of its data directory, for restoreDisk.
func (r *run) saveDisk(node devcluster.NodeStatus) error {
	return errors.Join(r.killNodes(node.Name), r.replaceDirectory(node.DataDirectory, r.getBackupPath()), r.restoreNodes(node.Name), r.waitForRecovery())
}

func (r *run) restoreDisk(directory string) error {
	return r.replaceDirectory(r.getBackupPath(), directory)
}

func (r *run) getBackupPath() string { return filepath.Join(r.Directory, "backup") }

func (r *run) rollBackDisk(node devcluster.NodeStatus) error {
	if err := r.saveDisk(node); err != nil {
		return err
	}
	r.sleepBetween(time.Second, 4*time.Second)
	return r.damageDisk(node, r.restoreDisk)
}

// overlapDiskFault damages one node's disk again and again, while other nodes and links fail.
func (r *run) overlapDiskFault(node devcluster.NodeStatus) error {
	r.noteTargets(node.Name)
	if err := errors.Join(r.waitForCopies(), r.saveDisk(node)); err != nil {
		return err
	}
	err := r.overlapFaults(func() error {
		damage := chooseItem(r, []func(string) error{r.emptyDisk, r.restoreDisk, r.flipBits})
		return errors.Join(r.killNodes(node.Name), damage(node.DataDirectory), r.restoreNodes(node.Name))
	})
	if err = errors.Join(err, r.waitForRecovery()); err != nil {
		return err
	}
	return r.waitForCopies()
}

// FileEditor is an optional part of a Cluster whose files are not those of its data directories.
type FileEditor interface {
	// EditFiles calls edit with the bytes of each file of a stopped node, and stores them again.
	EditFiles(directory string, edit func(data []byte)) error
}

// flipBits damages a random share of the files. It skips zero bytes, most of which are preallocated space.
func (r *run) flipBits(directory string) error {
	// The files differ between runs, so they must not advance the run's own generator.
	random, share := rand.New(rand.NewPCG(r.random.Uint64(), 0)), chooseItem(r, []float64{0.1, 0.5, 1})
	edit := editFiles
	if editor, isEditor := r.cluster.(FileEditor); isEditor {
		edit = editor.EditFiles
	}
	return edit(directory, func(data []byte) {
		if len(data) == 0 || random.Float64() >= share {
			return
		}
		for flipCount, tryCount := 1+random.IntN(maxFlipsPerFile), 0; flipCount > 0 && tryCount < 1000; tryCount++ {
			if offset := random.IntN(len(data)); data[offset] != 0 {
				data[offset] ^= 1 << random.IntN(8)
				flipCount--
			}
		}
	})
}

func editFiles(directory string, edit func(data []byte)) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		edit(data)
		return errors.Join(os.Chmod(path, 0o600), overwriteFile(path, data), os.Chmod(path, info.Mode()))
	})
}

// overwriteFile waits for the tasks that execute path. They exit after their killed node, at idle priority.
func overwriteFile(path string, data []byte) error {
	for deadline := time.Now().Add(taskExitTimeout); ; time.Sleep(10 * time.Millisecond) {
		if err := os.WriteFile(path, data, 0o600); !errors.Is(err, syscall.ETXTBSY) || time.Now().After(deadline) {
			return err
		}
	}
}

// emptyWitnessDuringCut lets one data site and the witness commit entries that the other site lacks. The witness then
// loses its disk and can reach only the other site, so those two form a majority that must not serve the older state.
func (r *run) emptyWitnessDuringCut() error {
	const readDuration = 400 * time.Millisecond
	site := chooseItem(r, dataSites)
	r.noteTargets("cut " + site)
	err := r.cluster.Partition(r.ctx, "east:west")
	// The entries commit once the other site's leases have ended. They count only if somebody has read them.
	readKeys := func(site string) {
		r.workload.StartReadBurst(r.recorder.ListGateways(site), readDuration)
		wait.Pause(r.ctx, readDuration)
	}
	r.workload.StartDeletions(r.recorder.ListGateways(site)[0])
	r.sleepBetween(200*time.Millisecond, 2500*time.Millisecond)
	readKeys(site)
	err = errors.Join(err, r.killNodes(devcluster.Witness), r.cluster.Partition(r.ctx, listLinks(site)...))
	for _, node := range r.nodes {
		if node.Site == devcluster.Witness {
			err = errors.Join(err, r.emptyDisk(node.DataDirectory))
		}
	}
	err = errors.Join(err, r.restoreNodes(devcluster.Witness))
	r.sleepBetween(5*time.Second, 6*time.Second)
	readKeys(getOtherSite(site))
	return errors.Join(err, r.cluster.Heal(r.ctx))
}
