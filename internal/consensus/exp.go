package consensus

import (
	"os"
	"sync/atomic"
)

// Switches and a counter for the experiment in journal/raft-log.md.
var (
	expSkip, expHold = os.Getenv("SKIP") == "1", os.Getenv("HOLD") == "1"
	expPackets       atomic.Int64
)
