package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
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

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

const (
	testGroup   GroupID = 1
	testTimeout         = 25 * time.Second
)

var (
	fiveVoters  = []string{"east-1", "east-2", "west-1", "west-2", "witness-1"}
	threeVoters = []string{"east-1", "west-1", "witness-1"}
)

// TestMain raises the default parallelism, because these tests mostly wait for timeouts.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "12"); err != nil {
		panic(err)
	}
	format.Activate(format.Version5)
	os.Exit(m.Run())
}

// counterMachine applies "key=padding": it increments the key's counter, stores the padding
// after it, and returns the new count. So a lost or repeated command is visible.
type counterMachine struct {
	failApply  *atomic.Bool
	applyDelay *atomic.Int64
}

func (counterMachine) Load(pebble.Reader) error { return nil }
func (counterMachine) Publish(uint64)           {}

func (m counterMachine) Apply(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	if m.failApply.Load() {
		return nil, errors.New("injected apply failure")
	}
	for start := time.Now(); time.Since(start) < time.Duration(m.applyDelay.Load()); {
		time.Sleep(time.Millisecond)
	}
	key, padding, _ := strings.Cut(string(command), "=")
	count, err := getCounter(batch, key)
	if err != nil {
		return nil, err
	}
	value := append(binary.BigEndian.AppendUint64(nil, count+1), padding...)
	return value[:8], batch.Set([]byte(key), value, nil)
}

func (counterMachine) AppendWrittenSpans(spans []Span, command []byte) []Span {
	key, _, _ := strings.Cut(string(command), "=")
	return append(spans, NewKeySpan([]byte(key)))
}

func getCounter(reader pebble.Reader, key string) (uint64, error) {
	value, closer, err := reader.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return binary.BigEndian.Uint64(value), nil
}

// cloneSafeFS avoids MemFS.ReuseForWrite, which takes a read lock twice and so deadlocks with a concurrent CrashClone.
type cloneSafeFS struct{ *vfs.MemFS }

func (fs cloneSafeFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newName, category)
}

// testNode is one machine. Its name starts with its site.
type testNode struct {
	name      string
	id        rpc.NodeID
	disk      *vfs.MemFS
	injector  atomic.Pointer[errorfs.InjectorFunc]
	failApply atomic.Bool
	// applyDelay is the time that each command takes, in nanoseconds.
	applyDelay atomic.Int64
	transport  *rpc.Transport
	host       *Host
	group      atomic.Pointer[Group]
}

func (n *testNode) getSite() string { return strings.Split(n.name, "-")[0] }

func (n *testNode) getStatus() Status { return n.group.Load().GetStatus() }

func (n *testNode) setInjector(injector errorfs.InjectorFunc) { n.injector.Store(&injector) }

func (n *testNode) increment(ctx context.Context, command string, durability Durability) (uint64, error) {
	result, err := n.group.Load().Propose(ctx, []byte(command), durability)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(result), nil
}

func (n *testNode) readCounter(ctx context.Context, key string) (count uint64, err error) {
	err = n.group.Load().ReadSpans(ctx, func(database *pebble.DB) ([]Span, error) {
		count, err = getCounter(database, key)
		return []Span{NewKeySpan([]byte(key))}, err
	})
	return count, err
}

type testCluster struct {
	*rpctest.Network
	t             testing.TB
	nodes         map[string]*testNode
	initialVoters []rpc.NodeID
	replicas      atomic.Pointer[[]rpc.NodeID]
	dataSites     []string
	// preferredLeader, if not zero, is the result of GroupConfig.GetPreferredLeader.
	preferredLeader atomic.Uint32
	// smallLimits makes checkpoints and snapshots frequent, and paces the loop under any load.
	smallLimits bool
	// adjustConfig, if set, runs at each start of a node.
	adjustConfig func(node *testNode, config *Config)
}

func computeIDs(names []string) (ids []rpc.NodeID) {
	for _, name := range names {
		ids = append(ids, rpc.ComputeNodeID(name))
	}
	return ids
}

// newTestCluster returns a cluster with no node started.
func newTestCluster(t testing.TB, voters []string) *testCluster {
	c := &testCluster{Network: rpctest.NewNetwork(t), t: t, nodes: map[string]*testNode{}, initialVoters: computeIDs(voters), dataSites: []string{"east", "west"}}
	c.setReplicas(voters...)
	t.Cleanup(func() {
		var closing sync.WaitGroup
		for _, node := range c.nodes {
			if node.host != nil {
				closing.Go(func() { _ = node.host.Close() })
			}
		}
		closing.Wait()
	})
	return c
}

func startTestCluster(t *testing.T, voters []string, smallLimits bool) *testCluster {
	t.Parallel()
	c := newTestCluster(t, voters)
	c.smallLimits = smallLimits
	c.start(voters...)
	return c
}

func (c *testCluster) setReplicas(names ...string) { c.replicas.Store(new(computeIDs(names))) }

func (c *testCluster) getReplicas() []rpc.NodeID { return *c.replicas.Load() }

func (c *testCluster) getPreferredLeader() rpc.NodeID { return rpc.NodeID(c.preferredLeader.Load()) }

func newTestLogger(name string) *slog.Logger {
	if os.Getenv("MOBULA_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", name)
}

func (c *testCluster) start(names ...string) {
	for _, name := range names {
		node := c.nodes[name]
		if node == nil {
			node = &testNode{name: name, id: rpc.ComputeNodeID(name), disk: vfs.NewCrashableMem()}
			c.nodes[name] = node
		}
		node.transport = c.AddNode(name, node.getSite())
		fs := errorfs.Wrap(cloneSafeFS{node.disk}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if injector := node.injector.Load(); injector != nil {
				return (*injector)(operation)
			}
			return nil
		}))
		config := Config{FS: fs, Directory: "/data/raft", Transport: node.transport, DataSites: func() []string { return c.dataSites }, Logger: newTestLogger(name)}
		if c.smallLimits {
			config.CheckpointBytes, config.RetainedLogBytes, config.PacedByteRate = 256<<10, 32<<10, 1<<10
		}
		if c.adjustConfig != nil {
			c.adjustConfig(node, &config)
		}
		var err error
		node.host, err = OpenHost(config)
		require.NoError(c.t, err)
		c.startGroup(node)
	}
}

func (c *testCluster) startGroup(node *testNode) {
	group, err := node.host.StartGroup(GroupConfig{ID: testGroup, InitialVoters: c.initialVoters, GetReplicas: c.getReplicas, GetPreferredLeader: c.getPreferredLeader, StateMachine: counterMachine{&node.failApply, &node.applyDelay}})
	require.NoError(c.t, err)
	node.group.Store(group)
}

// crash cuts the nodes' power: they send nothing more and lose their unsynced writes.
func (c *testCluster) crash(names ...string) {
	for _, name := range names {
		c.nodes[name].transport.Close()
	}
	for _, name := range names {
		c.nodes[name].disk = c.nodes[name].disk.CrashClone(vfs.CrashCloneCfg{})
	}
	for _, name := range names {
		node := c.nodes[name]
		// No handover is possible, so the host should not wait for one.
		node.inspect(func(r *replica) { r.stop(errStopped) })
		_ = node.host.Close()
		node.host = nil
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for name, node := range c.nodes {
				c.t.Logf("%s: %+v", name, node.getStatus())
			}
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// waitForLeader returns the leader once it is one of names and all of them follow it.
func (c *testCluster) waitForLeader(names ...string) (leader *testNode) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("there is a leader among ", names), func() bool {
		leader = nil
		expected := c.nodes[names[0]].getStatus().Leader
		for _, name := range names {
			node := c.nodes[name]
			if status := node.getStatus(); status.Leader != expected || status.Recovering || status.AppliedIndex <= initialEntry.index {
				return false
			}
			if node.id == expected {
				leader = node
			}
		}
		return leader != nil
	})
	return leader
}

// waitForPreferredLeader returns the leader after which no transfer is due.
func (c *testCluster) waitForPreferredLeader(names ...string) (leader *testNode) {
	c.t.Helper()
	c.waitUntil("the preferred replica leads", func() (isPreferred bool) {
		leader = c.waitForLeader(names...)
		leader.inspect(func(r *replica) { isPreferred = r.rankVoters()[0] == leader.id })
		return isPreferred
	})
	return leader
}

// write increments a counter, and repeats that after a transient error.
func (c *testCluster) write(name, command string, durability Durability) (count uint64) {
	c.t.Helper()
	c.waitUntil("a write on "+name+" succeeds", func() bool {
		var err error
		count, err = c.nodes[name].increment(c.t.Context(), command, durability)
		require.True(c.t, err == nil || rpc.IsTransient(err), "%v", err)
		return err == nil
	})
	return count
}

// read returns the first answer of a node.
func (c *testCluster) read(name, key string) (count uint64) {
	c.t.Helper()
	c.waitUntil("a read on "+name+" succeeds", func() bool {
		var err error
		count, err = c.nodes[name].readCounter(c.t.Context(), key)
		require.True(c.t, err == nil || rpc.IsTransient(err), "%v", err)
		return err == nil
	})
	return count
}

// writeRows writes keyCount keys with paddingBytes each.
func (c *testCluster) writeRows(name, prefix string, keyCount, paddingBytes int) {
	for i := range keyCount {
		c.write(name, fmt.Sprintf("%s%d=%s", prefix, i, strings.Repeat("x", paddingBytes)), Majority)
	}
}

// requireEqualState compares the databases of names at one index.
func (c *testCluster) requireEqualState(names ...string) {
	c.t.Helper()
	startIndex := c.waitForLeader(names...).getStatus().AppliedIndex
	var statuses []Status
	c.waitUntil("all replicas have hashed the same index", func() bool {
		c.waitForLeader(names...).group.Load().CompareState()
		time.Sleep(100 * time.Millisecond)
		// A replica skips a comparison while it is still scanning for the previous one.
		for _, name := range names {
			c.waitUntil(name+" has finished its scan", func() bool {
				store := c.nodes[name].group.Load().store
				d, err := store.acquire(0)
				if err != nil {
					return false
				}
				defer store.release()
				return !d.isHashing.Load()
			})
		}
		statuses = nil
		for _, name := range names {
			status := c.nodes[name].getStatus()
			if statuses = append(statuses, status); status.StateHashIndex <= startIndex || status.StateHashIndex != statuses[0].StateHashIndex {
				return false
			}
		}
		return true
	})
	for i, status := range statuses {
		require.Equal(c.t, statuses[0].StateHash, status.StateHash, names[i])
	}
}

func excludeNames(names []string, excluded ...string) (remaining []string) {
	for _, name := range names {
		if !strings.Contains(strings.Join(excluded, " "), name) {
			remaining = append(remaining, name)
		}
	}
	return remaining
}

// waitForCompaction returns once the nodes retain no more of their logs than RetainedLogBytes allows.
func (c *testCluster) waitForCompaction(names ...string) {
	c.t.Helper()
	for _, name := range names {
		host := c.nodes[name].host
		c.waitUntil(name+" has compacted its log", func() (isCompacted bool) {
			host.loop.call(func() { isCompacted = host.loop.logs[testGroup].countBytesAfter(0) <= 2*host.config.RetainedLogBytes })
			return isCompacted
		})
	}
}

// inspect runs visit on the node's event loop.
func (n *testNode) inspect(visit func(r *replica)) {
	n.host.loop.call(func() { visit(n.group.Load().replica) })
}

func isLogSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "/log/")
}

// hashDatabase returns a checksum of the state machine's rows, as of a linearizable read.
func hashDatabase(t *testing.T, node *testNode) (checksum uint32) {
	require.NoError(t, node.group.Load().Read(t.Context(), func(database *pebble.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{ReservedKeyPrefix + 1}})
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid(); iterator.Next() {
			checksum = crc32.Update(checksum, crc32.IEEETable, slices.Concat(iterator.Key(), iterator.Value()))
		}
		return iterator.Close()
	}))
	return checksum
}

// startLoad increments and reads one counter on each of names, and checks that the history is
// linearizable: no answer is below one that completed earlier, no two writes have the same
// result, and the counter never exceeds the number of proposals.
func (c *testCluster) startLoad(names []string) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var mutex sync.Mutex
	var highestCount, proposalCount uint64
	results := map[uint64]bool{}
	runOperation := func(node *testNode, isWrite bool) {
		mutex.Lock()
		minimumCount := highestCount
		if isWrite {
			proposalCount++
			minimumCount++
		}
		mutex.Unlock()
		var count uint64
		var err error
		if isWrite {
			count, err = node.increment(ctx, "load="+strings.Repeat("x", 500), AllSites)
		} else {
			count, err = node.readCounter(ctx, "load")
		}
		if err != nil {
			assert.True(c.t, rpc.IsTransient(err), "%v", err)
			time.Sleep(20 * time.Millisecond)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		assert.GreaterOrEqual(c.t, count, minimumCount, "stale answer from %s", node.name)
		assert.LessOrEqual(c.t, count, proposalCount, "a command was applied twice")
		if isWrite {
			assert.False(c.t, results[count], "two writes returned %d", count)
			results[count] = true
		}
		highestCount = max(highestCount, count)
	}
	var clients sync.WaitGroup
	for _, name := range names {
		for _, isWrite := range []bool{true, true, false} {
			node := c.nodes[name]
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					runOperation(node, isWrite)
				}
			})
		}
	}
	c.t.Cleanup(clients.Wait)
	return func() {
		cancel()
		clients.Wait()
		require.NotEmpty(c.t, results)
		require.GreaterOrEqual(c.t, c.read(names[0], "load"), highestCount)
	}
}

// writeOnce waits until the node accepts writes, and then proposes command exactly once.
// write cannot check an exact count, because a proposal that failed may still be applied.
func (c *testCluster) writeOnce(name, command string, durability Durability) uint64 {
	c.t.Helper()
	c.write(name, "availability", durability)
	count, err := c.nodes[name].increment(c.t.Context(), command, durability)
	require.NoError(c.t, err)
	return count
}
