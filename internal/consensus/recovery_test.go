package consensus

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	testLogDirectory   = "/data/raft/log"
	testStateDirectory = "/data/raft/group-1/state"
)

// flipBits changes one bit in every 500 bytes of the files in directory whose names contain pattern.
func flipBits(t *testing.T, disk *vfs.MemFS, directory, pattern string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	flipCount := 0
	for _, name := range names {
		if strings.Contains(name, pattern) {
			data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(directory, name))
			if errors.Is(err, fs.ErrNotExist) {
				continue // Pebble deletes the inputs of a compaction in the background.
			}
			require.NoError(t, err)
			for offset := 50; offset < len(data); offset += 500 {
				data[offset] ^= 4
				flipCount++
			}
		}
	}
	require.Positive(t, flipCount)
}

// diskFaults turn a stopped node's disk into what it comes back with. old is an earlier copy.
var diskFaults = map[string]func(t *testing.T, node *testNode, old *vfs.MemFS){
	"empty":       func(_ *testing.T, node *testNode, _ *vfs.MemFS) { node.disk = vfs.NewCrashableMem() },
	"rolled back": func(_ *testing.T, node *testNode, old *vfs.MemFS) { node.disk = old },
	"no log": func(t *testing.T, node *testNode, _ *vfs.MemFS) {
		require.NoError(t, node.disk.RemoveAll(testLogDirectory))
	},
	"no database": func(t *testing.T, node *testNode, _ *vfs.MemFS) {
		require.NoError(t, node.disk.RemoveAll(testStateDirectory))
	},
	"damaged log": func(t *testing.T, node *testNode, _ *vfs.MemFS) { flipBits(t, node.disk, testLogDirectory, ".wal") },
	"damaged tables": func(t *testing.T, node *testNode, _ *vfs.MemFS) {
		flipBits(t, node.disk, testStateDirectory, ".sst")
	},
	"damaged manifest": func(t *testing.T, node *testNode, _ *vfs.MemFS) {
		flipBits(t, node.disk, testStateDirectory, "MANIFEST")
	},
}

func TestFollowerRecoversUnderSameLeader(t *testing.T) {
	t.Parallel()
	for name, fault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, threeVoters, true)
			leader := c.waitForPreferredLeader(threeVoters...)
			follower := c.nodes[getOtherDataSite(leader.getSite())+"-1"]
			c.write(follower.name, "key", AllSites)
			old := follower.disk.CrashClone(vfs.CrashCloneCfg{})
			c.writeRows(follower.name, "row", 40, 10<<10)
			require.NoError(t, follower.host.flushGroups())
			count := c.write(follower.name, "key", AllSites)
			c.crash(follower.name)
			fault(t, follower, old)
			c.start(follower.name)

			require.Equal(t, count, c.read(follower.name, "key"))
			require.Equal(t, count+1, c.writeOnce(leader.name, "key", AllSites))
			c.requireEqualState(threeVoters...)
		})
	}
}

func TestForgetfulWitnessDoesNotElectOlderState(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"empty", "rolled back"} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, false)
			leader, witness := c.waitForPreferredLeader(fiveVoters...), c.nodes["witness-1"]
			site, otherSite := leader.getSite(), getOtherDataSite(leader.getSite())
			c.write(witness.name, "key", AllSites)
			old := witness.disk.CrashClone(vfs.CrashCloneCfg{})
			c.Partition([2]string{site, otherSite})
			count := c.write(leader.name, "key", Majority)

			c.Partition([2]string{site, otherSite}, [2]string{site, "witness"})
			c.crash(witness.name)
			diskFaults[name](t, witness, old)
			c.start(witness.name)
			for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				_, err := c.nodes[otherSite+"-1"].readCounter(t.Context(), "key")
				require.True(t, rpc.IsTransient(err), "%v", err)
			}
			require.True(t, witness.getStatus().Recovering)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			require.Equal(t, rpc.NotReady, rpc.GetCode(witness.group.Load().View(ctx, 0, func(*pebble.DB) error { return nil })))

			// One replica of the first site makes three peers, and it has the entry.
			c.crash(leader.name)
			c.Heal()
			require.Equal(t, count, c.read(otherSite+"-1", "key"))
			require.Equal(t, count, c.read(witness.name, "key"))
		})
	}
}

func TestLeaderConfirmsReplicaThatReachesTwoPeers(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	count := c.write(leader.name, "key", AllSites)
	c.Partition([2]string{"witness", getOtherDataSite(leader.getSite())})
	c.crash("witness-1")
	c.nodes["witness-1"].disk = vfs.NewCrashableMem()
	c.start("witness-1")
	require.Equal(t, count, c.read("witness-1", "key"))
}

func TestFullRestartWithOneNodeDown(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.waitForLeader(fiveVoters...)
	c.crash("east-2")
	names := excludeNames(fiveVoters, "east-2")
	count := c.write("west-1", "key", AllSites)
	c.crash(names...)
	c.start(names...)
	require.Equal(t, count, c.read("east-1", "key"))
}

func TestPowerLossAtEachStepOfApplyAndSnapshot(t *testing.T) {
	c := startTestCluster(t, threeVoters, true)
	c.write("witness-1", "key", AllSites)
	c.crash("witness-1")
	c.writeRows("east-1", "row", 20, 20<<10)
	c.waitForCompaction("east-1", "west-1")

	witness, random := c.nodes["witness-1"], rand.New(rand.NewPCG(1, 2))
	disk := witness.disk
	var mutex sync.Mutex
	var images []*vfs.MemFS
	witness.setInjector(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpRemoveAll:
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(images) % 2), RNG: random}))
		}
		return nil
	})
	c.start(witness.name)
	c.read(witness.name, "key")
	require.Equal(t, 1, witness.getStatus().SnapshotCount)
	c.writeRows(witness.name, "row", 5, 60<<10)
	count := c.write(witness.name, "key", AllSites)
	require.NoError(t, witness.host.flushGroups())
	witness.injector.Store(nil)
	c.crash(witness.name)
	expected := hashDatabase(t, c.nodes["east-1"])

	t.Logf("%d disk images", len(images))
	for i, image := range images {
		witness.disk = image
		c.start(witness.name)
		require.Equal(t, count, c.read(witness.name, "key"), "image %d", i)
		require.Equal(t, expected, hashDatabase(t, witness), "image %d", i)
		require.Zero(t, witness.getStatus().DiscardReason, "image %d: a power loss does not damage the database", i)
		c.crash(witness.name)
	}
}

func TestCorruptionFoundByReadRebuildsReplica(t *testing.T) {
	c := startTestCluster(t, threeVoters, true)
	leader := c.waitForLeader(threeVoters...)
	c.writeRows(leader.name, "row", 100, 5<<10)
	require.NoError(t, leader.host.flushGroups())
	// Compaction rewrites the tables, so that their blocks are not cached.
	require.NoError(t, leader.group.Load().View(t.Context(), 0, func(database *pebble.DB) error {
		return database.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
	}))
	flipBits(t, leader.disk, testStateDirectory, ".sst")
	c.waitUntil("the replica is discarded", func() bool {
		for _, key := range []string{"row0", "row33", "row66", "row99"} {
			require.EqualValues(t, 1, c.read(leader.name, key))
		}
		leader.group.Load().CompareState()
		return leader.getStatus().DiscardCount == 1
	})
	c.requireEqualState(threeVoters...)
}

func TestDivergentReplicaIsReportedAndRebuilt(t *testing.T) {
	c := startTestCluster(t, fiveVoters, true)
	c.writeRows("west-1", "row", 20, 10<<10)
	divergent := c.nodes["west-1"]
	require.NoError(t, divergent.group.Load().View(t.Context(), 0, func(database *pebble.DB) error {
		return database.Delete([]byte("row7"), pebble.NoSync)
	}))
	c.waitUntil("the replica is discarded", func() bool {
		c.waitForLeader(fiveVoters...).group.Load().CompareState()
		time.Sleep(100 * time.Millisecond)
		return divergent.getStatus().DiscardCount > 0
	})
	require.Contains(t, divergent.getStatus().DiscardReason, "state hash")
	require.EqualValues(t, 1, c.read(divergent.name, "row7"))
	c.requireEqualState(fiveVoters...)
	for _, name := range excludeNames(fiveVoters, divergent.name) {
		require.Zero(t, c.nodes[name].getStatus().DiscardCount)
	}
}

func TestRandomFaultsUnderLoad(t *testing.T) {
	c := startTestCluster(t, fiveVoters, true)
	c.SetRoundTrip(2 * time.Millisecond)
	random := rand.New(rand.NewPCG(7, 8))
	c.waitForLeader(fiveVoters...)
	stopLoad := c.startLoad(fiveVoters)
	for range 10 {
		node := c.waitForLeader(fiveVoters...)
		if other := c.nodes[fiveVoters[random.IntN(len(fiveVoters))]]; random.IntN(2) == 0 {
			node = other
		}
		old := node.disk.CrashClone(vfs.CrashCloneCfg{})
		c.write(node.name, "other", AllSites)
		duration := time.Duration(random.IntN(1200)) * time.Millisecond
		switch fault := random.IntN(6); fault {
		case 0:
			resume := pauseLoop(t, node)
			time.Sleep(duration)
			resume()
		case 1:
			c.Partition([2]string{node.name, "east"}, [2]string{node.name, "west"})
			time.Sleep(duration)
			c.Heal()
		case 2:
			c.crash(fiveVoters...)
			c.start(fiveVoters...)
		default:
			c.crash(node.name)
			diskFaults[[]string{"empty", "rolled back", "no log"}[fault-3]](t, node, old)
			c.start(node.name)
		}
	}
	c.waitForLeader(fiveVoters...)
	stopLoad()
	c.requireEqualState(fiveVoters...)
}

// A skipped frame makes the log start at its last entry, which no other replica has here.
func TestDamagedUncommittedEntryIsNotAcknowledged(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	damaged := c.waitForPreferredLeader(threeVoters...)
	others := excludeNames(threeVoters, damaged.name)
	c.write(damaged.name, "key", AllSites)
	c.Partition([2]string{damaged.name, others[0]}, [2]string{damaged.name, others[1]})
	for _, command := range append(slices.Repeat([]string{"uncommitted"}, 20), "uncommitted=damaged", "uncommitted") {
		err := damaged.group.Load().StartProposal([]byte(command), Majority, func([]byte, error) {})
		require.NoError(t, err)
		// The first call lets the loop append the entry.
		damaged.inspect(func(*replica) {})
		c.waitUntil("the entry is synced", func() (isSynced bool) {
			damaged.inspect(func(r *replica) { isSynced = len(r.unsent) == 0 && r.pendingWriteCount == 0 })
			return isSynced
		})
	}
	c.crash(damaged.name)
	names, err := damaged.disk.List(testLogDirectory)
	require.NoError(t, err)
	segment, err := damaged.disk.UnsafeGetFileDataBuffer(damaged.disk.PathJoin(testLogDirectory, names[0]))
	require.NoError(t, err)
	segment[bytes.Index(segment, []byte("=damaged"))] ^= 1

	// A transfer would reset the progress that is checked below, and a witness confirms no write in
	// any case. So the other data site's replica must lead throughout.
	c.preferredLeader.Store(uint32(c.nodes[others[0]].id))
	leader := c.waitForPreferredLeader(others...)
	c.Heal()
	c.start(damaged.name)
	c.write(leader.name, "key", AllSites)
	leader.inspect(func(r *replica) {
		assert.True(t, r.isLeader(), "%s has lost the leadership", leader.name)
		assert.LessOrEqual(t, r.node.Status().Progress[uint64(damaged.id)].Match, r.log.getLastIndex(), "acknowledged index")
	})
	c.crash(damaged.name)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = leader.increment(ctx, "unconfirmed", AllSites)
	require.Error(t, err, "a write was confirmed while site %s has no running replica", damaged.getSite())
	c.start(damaged.name)
	require.Zero(t, c.read(damaged.name, "uncommitted"))
	c.requireEqualState(threeVoters...)
}

type publishingMachine struct {
	counterMachine
	publishedIndex *atomic.Uint64
}

func (m publishingMachine) Publish(appliedIndex uint64) { m.publishedIndex.Store(appliedIndex) }

// A scan passes the published index to the replica of its next page, as the lower bound of that one's state.
func TestLoadedIndexIsPublishedBeforeAnyFurtherEntry(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	node := c.nodes["witness-1"]
	c.write(node.name, "key", AllSites)
	require.NoError(t, node.group.Load().store.flush())
	c.crash(excludeNames(threeVoters, node.name)...)
	require.NoError(t, node.host.StopGroup(testGroup))

	machine := publishingMachine{counterMachine{&node.failApply, &node.applyDelay}, new(atomic.Uint64)}
	group, err := node.host.StartGroup(GroupConfig{ID: testGroup, InitialVoters: c.initialVoters, StateMachine: machine})
	require.NoError(t, err)
	appliedIndex := group.GetStatus().AppliedIndex
	require.Greater(t, appliedIndex, initialEntry.index)
	require.GreaterOrEqual(t, machine.publishedIndex.Load(), appliedIndex)
}
