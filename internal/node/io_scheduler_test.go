package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDiskWithoutPrioritiesIsFoundThroughItsPartition(t *testing.T) {
	sysfs := t.TempDir()
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(sysfs, &stat))
	for _, directory := range []string{"dev/block", "nvme0n1/queue", "nvme0n1/nvme0n1p1"} {
		require.NoError(t, os.MkdirAll(filepath.Join(sysfs, directory), 0o755))
	}
	require.NoError(t, os.Symlink("../../nvme0n1/nvme0n1p1", fmt.Sprintf("%s/dev/block/%d:%d", sysfs, unix.Major(stat.Dev), unix.Minor(stat.Dev))))
	for choices, expected := range map[string]string{"[none] mq-deadline": "nvme0n1", "none [mq-deadline]": "", "none [bfq]": "", "none": ""} {
		require.NoError(t, os.WriteFile(filepath.Join(sysfs, "nvme0n1/queue/scheduler"), []byte(choices), 0o644))
		require.Equal(t, expected, findUnprioritizedDisk(sysfs, sysfs), choices)
	}
}
