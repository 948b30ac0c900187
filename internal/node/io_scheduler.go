package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// findUnprioritizedDisk returns the name of directory's disk if its scheduler is known to ignore I/O priorities, and otherwise "".
func findUnprioritizedDisk(sysfsDirectory, directory string) string {
	var stat unix.Stat_t
	if unix.Stat(directory, &stat) != nil {
		return ""
	}
	device, err := filepath.EvalSymlinks(fmt.Sprintf("%s/dev/block/%d:%d", sysfsDirectory, unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err != nil {
		return ""
	}
	// The queue of a partition is that of its parent. A stacked device has no choice of schedulers.
	for _, disk := range []string{device, filepath.Dir(device)} {
		choices, _ := os.ReadFile(filepath.Join(disk, "queue", "scheduler"))
		if text := string(choices); strings.Contains(text, "[none]") || strings.Contains(text, "[kyber]") {
			return filepath.Base(disk)
		}
	}
	return ""
}
