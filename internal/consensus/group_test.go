package consensus

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProposeAndReadOnEveryReplica(t *testing.T) {
	t.Parallel()
	for _, voters := range [][]string{{"east-1"}, threeVoters, fiveVoters} {
		t.Run(fmt.Sprint(len(voters), " voters"), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, voters)
			c.dataSites = c.dataSites[:min(len(voters), 2)]
			c.start(voters...)
			c.waitForLeader(voters...)

			const writerCount, writeCount = 20, 20
			var mutex sync.Mutex
			var counts []uint64
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					for i := range writeCount {
						count, err := c.nodes[voters[writer%len(voters)]].increment(t.Context(), "key", Durability(i%2))
						assert.NoError(t, err)
						observed, err := c.nodes[voters[i%len(voters)]].readCounter(t.Context(), "key")
						assert.NoError(t, err)
						assert.GreaterOrEqual(t, observed, count)
						mutex.Lock()
						counts = append(counts, count)
						mutex.Unlock()
					}
				})
			}
			writers.Wait()
			slices.Sort(counts)
			for i, count := range counts {
				require.EqualValues(t, i+1, count, "each proposal has its own result")
			}

			c.crash(voters...)
			c.start(voters...)
			for _, name := range voters {
				require.EqualValues(t, writerCount*writeCount, c.read(name, "key"))
			}
			c.requireEqualState(voters...)
		})
	}
}

func TestLaggingReplicaInstallsSnapshot(t *testing.T) {
	c := startTestCluster(t, fiveVoters, true)
	c.write("west-2", "key", AllSites)
	c.crash("west-2")
	c.writeRows("east-1", "row", 50, 100<<10)
	count := c.write("east-1", "key", AllSites)
	c.waitForCompaction(excludeNames(fiveVoters, "west-2")...)
	c.start("west-2")
	require.Equal(t, count, c.read("west-2", "key"))
	require.Equal(t, 1, c.nodes["west-2"].getStatus().SnapshotCount)
	require.Equal(t, count+1, c.writeOnce("west-2", "key", AllSites))
	c.requireEqualState(fiveVoters...)
}
