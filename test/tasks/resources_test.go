package tasks

import (
	"crypto/md5"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// findStoredFiles returns the storage nodes' files of exactly size bytes.
func findStoredFiles(c *harness.Cluster, size int64) (paths []string) {
	for _, node := range c.Status.Nodes {
		_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if info, err := os.Lstat(path); err == nil && info.Size() == size && slices.Contains(node.Roles, "storage") {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func parseReadBytes(t *testing.T, statistics string) (count int) {
	_, field, _ := strings.Cut(statistics, "read_bytes: ")
	_, err := fmt.Sscan(field, &count)
	require.NoError(t, err, statistics)
	return count
}

// A verification that ran ahead of a slow command would read an input larger than the page cache a second time.
func TestLargeInputIsReadFromDiskOnlyByItsTask(t *testing.T) {
	const size = 256<<20 + 1
	data := harness.GenerateBytes(3, size)
	c := startClusterWithObjects(t, devcluster.Options{}, nil)
	// The scrub that follows a node's start would read the input too.
	require.Eventually(t, func() bool {
		counters, err := c.East.GetCounters(t.Context())
		return err == nil && counters.Counts["storage.scrub_passes"] == 2*devcluster.DefaultStorageNodes
	}, harness.RecoveryTimeout, harness.PollInterval)
	_, err := c.East.PutObject(t.Context(), bucket, "large", data, client.PutOptions{})
	require.NoError(t, err)
	paths := findStoredFiles(c, size)
	require.Len(t, paths, 2)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		var statistics unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0); err != nil || statistics.Cache > 0 {
			t.Skipf("cachestat is unavailable (%v), or the file system keeps %s in memory", err, path)
		}
	}
	countNodeReads := func() (total int) {
		for _, node := range c.Status.Nodes {
			if slices.Contains(node.Roles, "storage") {
				statistics, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
				require.NoError(t, err)
				total += parseReadBytes(t, string(statistics))
			}
		}
		return total
	}
	before := countNodeReads()
	output := requireRun(t, c, "--map", "sleep 0.5; md5sum; cat /proc/$$/io", "s3://runs/large")
	require.Contains(t, output, fmt.Sprintf("%x", md5.Sum(data)))
	nodeReadBytes := countNodeReads() - before
	require.Less(t, nodeReadBytes, size/2)
	require.InEpsilon(t, size, nodeReadBytes+parseReadBytes(t, output), 0.2)
}

func TestCancelledJobReleasesItsSpace(t *testing.T) {
	const outputSize = 3_000_001
	c := startClusterWithObjects(t, devcluster.Options{}, map[string][]byte{"in/a": nil, "in/b": nil})
	id, err := c.East.SubmitJob(t.Context(), &api.JobSpec{Inputs: []string{"s3://runs/in/"}, Phases: []api.Phase{
		{Type: api.Map, Command: fmt.Sprintf("head -c %d /dev/zero", outputSize)}, {Type: api.Reduce, Command: "cat > scratch; cp scratch copy; sleep 1000"},
	}})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(findStoredFiles(c, 2*outputSize)) == 2 }, harness.RecoveryTimeout, harness.PollInterval)
	require.GreaterOrEqual(t, len(findStoredFiles(c, outputSize)), 4)
	require.NoError(t, c.East.CancelJob(t.Context(), id))
	require.Eventually(t, func() bool {
		runMobula(t, c, "", "admin", "gc")
		return len(findStoredFiles(c, outputSize))+len(findStoredFiles(c, 2*outputSize)) == 0
	}, harness.RecoveryTimeout, harness.PollInterval)
}
