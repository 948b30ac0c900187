package consensus

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// markedCluster is a group that requires marks. The test plays the storage nodes.
type markedCluster struct {
	*testCluster
	storage *rpc.Transport
}

func startMarkedCluster(t *testing.T) markedCluster {
	t.Parallel()
	c := markedCluster{testCluster: newTestCluster(t, fiveVoters)}
	c.adjustConfig = func(_ *testNode, config *Config) { config.RequireMarks = true }
	c.storage = c.AddStorageNode("east-storage", "east")
	c.start(fiveVoters...)
	c.reportMark(&consensuspb.Mark{Group: uint32(testGroup)}, fiveVoters...)
	c.waitForLeader(fiveVoters...)
	return c
}

func (c markedCluster) sendReport(name, site string, mark *consensuspb.Mark, isLinearizable bool) (*consensuspb.MarkList, error) {
	report := &consensuspb.MarkReport{Holder: c.storage.Self().Name, Site: site, Marks: []*consensuspb.Mark{mark}, Linearizable: isLinearizable}
	return MarksMethod.Call(c.t.Context(), c.storage, c.nodes[name].id, report)
}

func (c markedCluster) reportMark(mark *consensuspb.Mark, names ...string) {
	for _, name := range names {
		c.waitUntil(name+" has the report", func() bool {
			_, err := c.sendReport(name, "east", mark, false)
			return err == nil
		})
	}
}

// writeAndRenew returns a successor of mark that covers a new write.
func (c markedCluster) writeAndRenew(mark *consensuspb.Mark) (successor *consensuspb.Mark) {
	c.write("east-1", "key", AllSites)
	index := c.nodes["east-1"].getStatus().AppliedIndex
	c.waitUntil("the mark covers the write", func() bool {
		reply, err := c.sendReport("east-1", "east", mark, true)
		if err == nil {
			successor = reply.Marks[0]
		}
		return successor.GetIndex() >= index
	})
	return successor
}

func (c markedCluster) copyDisks() map[string]*vfs.MemFS {
	disks := map[string]*vfs.MemFS{}
	for name, node := range c.nodes {
		disks[name] = node.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return disks
}

// restartOn takes an absent disk as an empty one.
func (c markedCluster) restartOn(disks map[string]*vfs.MemFS, names ...string) {
	c.crash(fiveVoters...)
	for _, name := range names {
		if c.nodes[name].disk = disks[name]; disks[name] == nil {
			c.nodes[name].disk = vfs.NewCrashableMem()
		}
	}
	c.start(names...)
}

func (c markedCluster) requireRefusal(name, cause string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	_, err := c.nodes[name].readCounter(ctx, "key")
	require.ErrorContains(c.t, err, cause)
	require.True(c.t, rpc.IsTransient(err))
	_, err = c.nodes[name].increment(ctx, "key", Majority)
	require.ErrorContains(c.t, err, cause)
}

func TestRestartedGroupWaitsForMarksAndAcceptsItsOwn(t *testing.T) {
	c := startMarkedCluster(t)
	first := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
	for range 2 {
		count := c.read("east-1", "key")
		c.crash(fiveVoters...)
		c.start(fiveVoters...)
		c.requireRefusal("west-1", "waits for a storage node")
		c.reportMark(first, "west-2")
		require.Equal(t, count, c.read("east-1", "key"))
		require.NotEqual(t, first.Nonce, c.writeAndRenew(first).Nonce)
	}
	c.crash("west-1")
	c.start("west-1")
	c.read("west-1", "key") // Running peers confirm a single restart.
}

func TestOldOrEmptyReplicasDoNotOutvoteASurvivor(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			c := startMarkedCluster(t)
			disks := c.copyDisks()
			if isEmpty {
				clear(disks)
			}
			mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
			count, others := c.read("east-1", "key"), excludeNames(fiveVoters, "east-1")
			c.waitUntil("the survivor has synced", func() (isSynced bool) {
				c.nodes["east-1"].inspect(func(r *replica) { isSynced = r.pendingWriteCount == 0 })
				return isSynced
			})
			c.restartOn(disks, others...)
			c.reportMark(mark, others...)
			c.requireRefusal("west-1", "metadata was lost or rolled back")
			c.start("east-1")
			require.Equal(t, count, c.read("west-1", "key"))
		})
	}
}

func TestLateMarkHaltsARolledBackGroupUntilANewEpoch(t *testing.T) {
	c := startMarkedCluster(t)
	early := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
	disks := c.copyDisks()
	late := c.writeAndRenew(early)
	c.restartOn(disks, fiveVoters...)
	c.reportMark(early, fiveVoters...)
	// The new history passes the index of the mark, in a higher term.
	for range 5 {
		c.write("east-1", "key", AllSites)
	}
	_, err := c.sendReport("west-1", "removed", late, true)
	require.ErrorContains(t, err, "lacks")
	c.write("east-1", "key", AllSites)

	c.waitUntil("the group has halted", func() bool {
		_, err := c.sendReport("west-1", "east", late, true)
		require.Error(t, err)
		return c.nodes["east-1"].getStatus().HaltReason != ""
	})
	c.requireRefusal("east-1", "is halted")
	c.crash(fiveVoters...)
	c.start(fiveVoters...)
	c.reportMark(early, fiveVoters...)
	leader := c.waitForLeader(fiveVoters...)
	c.waitUntil("the halt is replayed", func() bool { return leader.getStatus().HaltReason != "" })
	c.requireRefusal(leader.name, "is halted")

	c.setReplicas(leader.name)
	c.crash(excludeNames(fiveVoters, leader.name)...)
	_, err = leader.host.InspectGroups(t.Context(), []GroupID{testGroup})
	require.NoError(t, err)
	require.NoError(t, leader.host.PromoteReplica(t.Context(), testGroup, 0))
	require.NoError(t, leader.host.ResetGroup(testGroup))
	c.startGroup(leader)
	c.reportMark(late, leader.name)
	c.write(leader.name, "key", Majority)
}

func TestReplicaOutsideARunningGroupReportsNoLoss(t *testing.T) {
	c := startMarkedCluster(t)
	c.start("west-3")
	outsider := c.nodes["west-3"]
	c.waitUntil("its probe has ended", func() (hasEnded bool) {
		outsider.inspect(func(r *replica) { hasEnded = !r.isIsolated })
		return hasEnded
	})
	mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
	outsider.inspect(func(r *replica) {
		r.recordMark("east-storage", entryID{term: mark.Term, index: mark.Index})
		blocker, _ := r.describeBlocker()
		assert.Empty(t, blocker)
		r.peerLeaderDeadline, r.recoveryProbe, r.probeEntry = 0, recoveryProbe{}, entryID{term: mark.Term, index: mark.Index - 1}
		blocker, _ = r.describeBlocker()
		assert.Empty(t, blocker, "the peers have been silent since before the marked entry")
	})
}

func TestViewOfAnIndexThatARestoreHasLostDoesNotWaitForIt(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.write("east-1", "key", AllSites)
	require.NoError(t, c.nodes["east-1"].group.Load().View(t.Context(), 1<<20, func(*pebble.DB) error { return nil }))
}

func TestForgedMarkStopsNoGroup(t *testing.T) {
	c := startMarkedCluster(t)
	mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
	raised := &consensuspb.Mark{Group: mark.Group, Term: mark.Term, Nonce: mark.Nonce, Index: mark.Index + 1000, Tag: mark.Tag}
	c.waitUntil("the mark is refused", func() bool {
		_, err := c.sendReport("east-1", "east", raised, true)
		require.Error(t, err)
		return strings.Contains(err.Error(), "lacks")
	})
	c.write("east-1", "key", AllSites)

	c.crash(fiveVoters...)
	c.start(fiveVoters...)
	raised.Term, raised.Later = mark.Term+1000, &consensuspb.Mark{Group: mark.Group, Term: mark.Term + 2000, Nonce: 1, Index: 1000}
	c.reportMark(raised, fiveVoters...)
	c.write("east-1", "key", AllSites)
}

func TestConfirmedEntryOfALaterTermStopsARolledBackGroup(t *testing.T) {
	for _, isBeforeElection := range []bool{true, false} {
		t.Run(fmt.Sprint("before-election-", isBeforeElection), func(t *testing.T) {
			c := startMarkedCluster(t)
			mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
			c.crash(fiveVoters...)
			c.start(fiveVoters...)
			c.reportMark(mark, fiveVoters...)
			c.write("east-1", "key", AllSites)
			disks, later := c.copyDisks(), &consensuspb.Mark{Group: mark.Group}
			c.waitUntil("a write has a nonce", func() bool {
				c.write("east-1", "key", AllSites)
				later.Term, later.Nonce, later.Index = c.nodes["east-1"].group.Load().GetConfirmedEntry()
				return later.Nonce != 0
			})
			storage, gateway := c, markedCluster{c.testCluster, c.AddNode("east-gateway", "east")}
			both := &consensuspb.Mark{Group: mark.Group, Term: mark.Term, Nonce: mark.Nonce, Index: mark.Index, Later: later}
			require.GreaterOrEqual(t, gateway.writeAndRenew(both).Term, later.Term, "an intact group takes both entries")

			c.restartOn(disks, fiveVoters...)
			if isBeforeElection {
				gateway.reportMark(both, fiveVoters...)
				c.requireRefusal("west-1", "metadata was lost or rolled back")
				return
			}
			storage.reportMark(mark, fiveVoters...)
			c.write("east-1", "key", AllSites)
			c.waitUntil("the group has halted", func() bool {
				_, err := gateway.sendReport("west-1", "east", both, true)
				require.Error(t, err)
				return c.nodes["east-1"].getStatus().HaltReason != ""
			})
		})
	}
}

func TestMarkOmitsAnEntryThatOneSiteLacks(t *testing.T) {
	c := startMarkedCluster(t)
	mark := c.writeAndRenew(&consensuspb.Mark{Group: uint32(testGroup)})
	leader := c.waitForPreferredLeader(fiveVoters...)
	otherSite := getOtherDataSite(leader.getSite())
	stallLog(t, c.nodes[otherSite+"-1"])
	stallLog(t, c.nodes[otherSite+"-2"])
	c.write(leader.name, "key", Majority)
	var commitIndex uint64
	leader.inspect(func(r *replica) { commitIndex = r.log.commit })
	c.waitUntil("the mark is renewed", func() bool {
		reply, err := c.sendReport(leader.name, "east", mark, true)
		if err == nil {
			require.Less(t, reply.Marks[0].Index, commitIndex)
		}
		return err == nil
	})
}

func TestReplicaWaitsOnlyForAMarkOfItsOwnHistory(t *testing.T) {
	const applyDelay = lossTimeout / 2
	for name, test := range map[string]struct {
		nonce, index, expectedIndex uint64
		expectedWait                time.Duration
	}{
		"applied":     {nonce: 7, index: 10, expectedIndex: 10},
		"in flight":   {nonce: 7, index: 11, expectedIndex: 11, expectedWait: applyDelay},
		"far ahead":   {nonce: 7, index: 12, expectedWait: lossTimeout},
		"rolled back": {nonce: 9, index: 12},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, start := &Group{status: Status{Term: 3, AppliedIndex: 10}}, time.Now()
				g.appliedTerm.Store(&termNonce{term: 3, nonce: 7})
				defer time.AfterFunc(applyDelay, func() { g.publishStatus(&Status{Term: 3, AppliedIndex: 11}, leaseView{}) }).Stop()
				require.Equal(t, test.expectedIndex, g.waitForMark(t.Context(), &consensuspb.Mark{Term: 3, Nonce: test.nonce, Index: test.index}))
				require.Equal(t, test.expectedWait, time.Since(start))
			})
		})
	}
}

func TestSupersededReplicaLogsNoLoss(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.crash("west-1", "witness-1")
	c.nodes["east-1"].inspect(func(r *replica) {
		term := r.log.term
		r.hasSeenLeader, r.isIsolated, r.hasProbedLeader, r.recoveryProbe = false, false, false, nil
		r.markEntry, r.leaderDeadline, r.peerLeaderDeadline = entryID{term: term + 1, index: 1000}, -1, 0
		r.log.term = chooseEpochTerm(term, r.status.Voters, r.self)
		r.updateBlocker()
		assert.False(t, r.hasLoggedLoss)
		r.log.term = term
		r.updateBlocker()
		assert.True(t, r.hasLoggedLoss)
	})
}
