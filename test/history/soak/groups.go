package soak

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
)

// loseGroups starts the metadata nodes on empty or old disks, sometimes with one left down, while the clients and the
// collections go on. The cluster must say what it has lost. The current disks then return, and must find every copy.
func (r *run) loseGroups(isEmpty bool) error {
	nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(node devcluster.NodeStatus) bool { return !node.HasRole("metadata") })
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	r.noteTargets(names...)
	// changeDisks stops all metadata nodes, and starts those in started afterwards.
	changeDisks := func(started []string, change func(directory, oldPath, currentPath string) error) error {
		err := r.killNodes(names...)
		for _, node := range nodes {
			err = errors.Join(err, change(node.DataDirectory, filepath.Join(r.Directory, "old-"+node.Name), filepath.Join(r.Directory, "current-"+node.Name)))
		}
		return errors.Join(err, r.restoreNodes(started...))
	}
	if !isEmpty {
		err := changeDisks(names, func(directory, oldPath, _ string) error { return r.replaceDirectory(directory, oldPath) })
		if err = errors.Join(err, r.waitForRecovery()); err != nil {
			return err
		}
		r.sleepBetween(2*time.Second, 4*time.Second)
	}
	started := slices.Clone(names)
	if down := r.random.IntN(2 * len(names)); down < len(names) {
		started = slices.Delete(started, down, down+1)
	}
	err := changeDisks(started, func(directory, oldPath, currentPath string) error {
		if err := os.Rename(directory, currentPath); err != nil || isEmpty {
			return err
		}
		return os.Rename(oldPath, directory)
	})
	r.sleepBetween(5*time.Second, 8*time.Second)
	err = errors.Join(err, r.waitForStatus(func(status *api.ClusterStatus) error {
		if !slices.ContainsFunc(status.Groups, func(group api.GroupStatus) bool { return group.MetadataLost }) {
			return fmt.Errorf("no loss of metadata is reported; the cluster is %s: %q", status.Health, status.Problems)
		}
		return nil
	}))
	return errors.Join(err, changeDisks(names, func(directory, _, currentPath string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(currentPath, directory))
	}))
}
