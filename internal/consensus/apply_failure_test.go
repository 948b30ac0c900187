package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestApplyFailureOnAllReplicasKeepsEveryDatabase(t *testing.T) {
	c := startTestCluster(t, threeVoters, true)
	c.writeRows("east-1", "row", 20, 10<<10)
	c.waitForCompaction(threeVoters...)
	// A replica that failed at one of these rows would rightly be rebuilt, because a peer has applied it.
	for _, name := range threeVoters {
		c.read(name, "row19")
	}
	for _, node := range c.nodes {
		node.failApply.Store(true)
	}
	c.waitUntil("a replica has met the error", func() bool {
		_, err := c.nodes["east-1"].increment(t.Context(), "key", Majority)
		require.True(t, rpc.IsTransient(err), "%v", err)
		status := c.nodes["east-1"].getStatus()
		return status.Failure != nil || status.DiscardCount > 0
	})
	for name, node := range c.nodes {
		require.Zero(t, node.getStatus().DiscardCount, name)
		// A lease holder that has not reached the failing entry may answer.
		if count, err := node.readCounter(t.Context(), "row0"); err == nil {
			require.EqualValues(t, 1, count, name)
		} else {
			require.True(t, rpc.IsTransient(err), "%s: %v", name, err)
		}
	}

	c.crash(threeVoters...)
	for _, node := range c.nodes {
		node.failApply.Store(false)
	}
	c.start(threeVoters...)
	require.EqualValues(t, 1, c.read("east-1", "row0"))
	c.requireEqualState(threeVoters...)
}

func TestApplyFailureOnOneReplicaRebuildsItsDatabase(t *testing.T) {
	c := startTestCluster(t, threeVoters, true)
	node := c.nodes["witness-1"]
	c.write(node.name, "row", Majority)
	node.failApply.Store(true)
	count := c.write("east-1", "key", Majority)
	c.waitUntil("the database is discarded", func() bool { return node.getStatus().DiscardCount > 0 })
	node.failApply.Store(false)
	require.GreaterOrEqual(t, c.read(node.name, "key"), count)
}

type unloadableMachine struct{ counterMachine }

func (unloadableMachine) Load(reader pebble.Reader) error {
	if count, err := getCounter(reader, "key"); err != nil || count == 0 {
		return err
	}
	return errors.New("injected load failure")
}

func TestLoadFailureKeepsTheDatabase(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	node := c.nodes["witness-1"]
	count := c.write(node.name, "key", AllSites)
	require.NoError(t, node.host.StopGroup(testGroup))
	_, err := node.host.StartGroup(GroupConfig{ID: testGroup, InitialVoters: c.initialVoters, StateMachine: unloadableMachine{counterMachine{&node.failApply, &node.applyDelay}}})
	require.ErrorContains(t, err, "injected load failure")
	c.startGroup(node)
	require.Equal(t, count, c.read(node.name, "key"))
	require.Zero(t, node.getStatus().DiscardCount)
}

// exhaustedMachine keeps its batch open, and runs out of file descriptors when it is to be committed.
type exhaustedMachine struct {
	counterMachine
	isExhausted *atomic.Bool
}

func (exhaustedMachine) GetBufferedSize() int { return 0 }

func (m exhaustedMachine) FinishBatch(*pebble.Batch) error {
	if m.isExhausted.Load() {
		return fmt.Errorf("open a table: %w", syscall.EMFILE)
	}
	return nil
}

func TestStoppedReplicaNeitherBlocksACheckpointNorLosesItsOpenBatch(t *testing.T) {
	c := startTestCluster(t, threeVoters, true)
	node, isExhausted := c.nodes["east-1"], new(atomic.Bool)
	startSoleVoter := func() *Group {
		group, err := node.host.StartGroup(GroupConfig{ID: testGroup + 1, InitialVoters: []rpc.NodeID{node.id}, StateMachine: exhaustedMachine{counterMachine{&node.failApply, &node.applyDelay}, isExhausted}})
		require.NoError(t, err)
		return group
	}
	var group *Group
	readCount := func() (count uint64) {
		c.waitUntil("the group answers", func() bool {
			return group.Read(t.Context(), func(database *pebble.DB) (err error) {
				count, err = getCounter(database, "key")
				return err
			}) == nil
		})
		return count
	}
	group = startSoleVoter()
	require.Zero(t, readCount())
	isExhausted.Store(true)
	_, err := group.Propose(t.Context(), []byte("key"), Majority)
	require.True(t, err == nil || errors.Is(err, syscall.EMFILE), "%v", err)
	c.waitUntil("the replica stops", func() bool { return group.GetStatus().Failure != nil })

	listSegments := func() []string {
		names, err := node.disk.List("/data/raft/log")
		require.NoError(t, err)
		return slices.Sorted(slices.Values(names))
	}
	lastSegment := slices.Max(listSegments())
	c.waitUntil("the log is truncated", func() bool {
		c.writeRows(node.name, "row", 10, 10<<10)
		return listSegments()[0] > lastSegment
	})
	c.crash(node.name)
	isExhausted.Store(false)
	c.start(node.name)
	group = startSoleVoter()
	require.EqualValues(t, 1, readCount())
}
