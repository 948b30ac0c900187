package consensus

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProposalsCompleteDuringABackgroundCommit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, fiveVoters[:1])
	c.dataSites, c.smallLimits = []string{"east"}, true
	// A checkpoint would wait for the blocked commit. The loop is paced at any rate.
	c.adjustConfig = func(_ *testNode, config *Config) { config.CheckpointBytes, config.PacedByteRate = 0, -1 }
	name := fiveVoters[0]
	c.start(name)
	c.write(name, "first", Majority)
	var isBlocked atomic.Bool
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	c.nodes[name].onPublish.Store(new(func() {
		isBlocked.Store(true)
		<-resumed
	}))

	// Each command reads a row that is in the blocked commit or follows it.
	var count uint64
	increment := func() {
		count++
		require.Equal(t, count, c.write(name, "key", Majority))
	}
	c.waitUntil("a background commit is blocked", func() bool {
		increment()
		return isBlocked.Load()
	})
	for number := range 20 {
		increment()
		require.EqualValues(t, 1, c.write(name, fmt.Sprint("new-", number), Majority))
	}
	resume()
	require.Equal(t, count, c.read(name, "key"))
	for number := range 20 {
		require.EqualValues(t, 1, c.read(name, fmt.Sprint("new-", number)))
	}
}
