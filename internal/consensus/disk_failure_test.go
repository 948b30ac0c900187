package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugFailedSyncStopsReplicasUntilARestart(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader, failing := c.waitForPreferredLeader(fiveVoters...), c.nodes["witness-1"]
	failing.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})
	c.write(leader.name, "key", AllSites)
	c.waitUntil("the replica has failed", func() bool { return failing.getStatus().Failure != nil })
	failing.setInjector(func(errorfs.Op) error { return nil })
	for range 20 {
		c.write(leader.name, "key", AllSites)
	}
	testenv.ExpectBug(t, "K28", failing.getStatus().Failure)
}
