package node

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	openFileCheckInterval  = 15 * time.Second
	openFileWarningPercent = 75
)

// watchOpenFiles warns each time that the open files approach their limit, which the Go runtime has already raised to the hard one.
func (n *Node) watchOpenFiles(ctx context.Context) {
	wasHigh := false
	for ticks := time.Tick(openFileCheckInterval); ; {
		var limit unix.Rlimit
		if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
			return
		}
		if entries, err := os.ReadDir("/proc/self/fd"); err == nil {
			isHigh := uint64(len(entries))*100/openFileWarningPercent >= limit.Cur
			if isHigh && !wasHigh {
				n.logger.Warn("open files are near their limit; raise it with ulimit -Hn or LimitNOFILE", "open_count", len(entries), "limit", limit.Cur)
			}
			wasHigh = isHigh
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
