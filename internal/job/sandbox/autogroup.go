package sandbox

import (
	"bytes"
	"os"
)

// Without cgroups, the launcher's session holds all tasks of a node, and has about taskCPUWeight. Tasks can create any
// number of further sessions, so those get the lowest weight.
const launcherAutogroupNice, taskAutogroupNice = "10", "19"

// lowerAutogroups sets the weight of each session of the task. With automatic scheduler groups, setsid creates a group of normal weight.
// The kernel accepts ten such writes a second, so the next check repeats one that fails.
func (u *processUsage) lowerAutogroups() {
	const separator = " nice "
	launcherGroup, _, _ := bytes.Cut(new(procBuffer).read("/proc/self/autogroup"), []byte(separator))
	var buffer procBuffer
	for _, directory := range u.directories {
		group, nice, isFound := bytes.Cut(buffer.read(directory+"/autogroup"), []byte(separator))
		expected := taskAutogroupNice
		if bytes.Equal(group, launcherGroup) {
			expected = launcherAutogroupNice
		}
		if isFound && string(nice) != expected+"\n" {
			_ = os.WriteFile(directory+"/autogroup", []byte(expected), 0)
		}
	}
}
