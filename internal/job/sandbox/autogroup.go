package sandbox

import (
	"bytes"
	"os"
)

// lowerAutogroups gives each session of the task the lowest weight. With automatic scheduler groups, setsid creates a group of normal weight.
// The kernel accepts ten such writes a second, so the next check repeats one that fails.
func (u *processUsage) lowerAutogroups() {
	var buffer procBuffer
	for _, directory := range u.directories {
		if text := buffer.read(directory + "/autogroup"); len(text) > 0 && !bytes.HasSuffix(text, []byte(" nice 19\n")) {
			_ = os.WriteFile(directory+"/autogroup", []byte("19"), 0)
		}
	}
}
