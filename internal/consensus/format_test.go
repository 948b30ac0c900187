package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/format"
)

// futureMachine finds a state of a later release.
type futureMachine struct{ counterMachine }

func (futureMachine) Load(pebble.Reader) error {
	return format.CheckVersion("the test's state", format.Current+1)
}

func TestUnknownFormatDiscardsNothing(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	leader := c.waitForPreferredLeader(threeVoters...)
	count := c.write(leader.name, "key", AllSites)
	node := c.nodes["witness-1"]
	require.Equal(t, count, c.read(node.name, "key"))
	require.NoError(t, node.host.StopGroup(testGroup))
	requireRefusal := func(machine StateMachine) {
		_, err := node.host.StartGroup(GroupConfig{ID: testGroup, InitialVoters: c.initialVoters, StateMachine: machine})
		require.ErrorIs(t, err, format.ErrUnsupported)
	}
	requireRefusal(futureMachine{})

	directory := node.disk.PathJoin(node.host.getGroupDirectory(testGroup), stateDirectory)
	names, err := node.disk.List(directory)
	require.NoError(t, err)
	marker := node.disk.PathJoin(directory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.format-version.") })])
	futureMarker := fmt.Sprintf("%s%03d", marker[:len(marker)-3], pebble.FormatNewest+1)
	require.NoError(t, node.disk.Rename(marker, futureMarker))
	requireRefusal(counterMachine{&node.failApply, &node.applyDelay})
	require.NoError(t, node.disk.Rename(futureMarker, marker))

	c.startGroup(node)
	require.Equal(t, count, c.read(node.name, "key"))
	const futureKind = 200
	c.waitUntil("an entry of an unknown kind stops a replica", func() bool {
		return slices.ContainsFunc(threeVoters, func(name string) bool {
			c.nodes[name].group.Load().post(func(r *replica) { _ = r.node.Propose([]byte{futureKind}) }) // Only the leader accepts it.
			return errors.Is(c.nodes[name].getStatus().Failure, format.ErrUnsupported)
		})
	})
	for _, node := range c.nodes {
		_, err := node.disk.Stat(node.disk.PathJoin(node.host.getGroupDirectory(testGroup), discardedDirectory))
		require.Error(t, err, "%s has discarded its database", node.name)
	}
}
