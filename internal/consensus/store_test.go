package consensus

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/durable"
)

// Each operation of a start fails in turn, on a copy of one intact disk, while no peer runs.
func TestDiskErrorAtAStartDiscardsNoLastDatabase(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.write("east-1", "key", AllSites)
	c.read("east-1", "key")
	require.NoError(t, c.nodes["east-1"].host.flushGroups())
	c.crash(threeVoters...)
	transport := c.AddNode("east-1", "east")

	startWithFault := func(faultIndex int64) (operationCount int64, err error) {
		var count atomic.Int64
		var failedOperation atomic.Value
		disk, ended := c.nodes["east-1"].disk.CrashClone(vfs.CrashCloneCfg{}), make(chan error, 2)
		host, err := OpenHost(Config{
			Directory: "/data/raft", Transport: transport, DataSites: func() []string { return c.dataSites }, Logger: newTestLogger("east-1"),
			OnFatalError: func(err error) { ended <- err },
			FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if strings.Contains(operation.Path, "/"+stateDirectory) && count.Add(1) == faultIndex {
					failedOperation.Store(operation)
					return syscall.EIO
				}
				return nil
			})),
		})
		if err != nil {
			return 0, err
		}
		go func() {
			// Only the stopped peers are named, because the copies share one transport. An error is a valid outcome.
			_, _ = host.StartGroup(GroupConfig{ID: testGroup, InitialVoters: c.initialVoters[1:], StateMachine: counterMachine{new(atomic.Bool), new(atomic.Int64)}})
			ended <- nil
		}()
		fatalErr := <-ended
		operationCount = count.Swap(faultIndex)
		if fatalErr == nil {
			_ = host.Close() // It may report the injected error.
		} else {
			_ = host.loop.stop()
		}
		if _, err := disk.Stat(host.getGroupDirectory(testGroup) + "/" + discardedDirectory); err == nil {
			return operationCount, fmt.Errorf("the database was discarded after the failure of %+v", failedOperation.Load())
		}
		return operationCount, nil
	}
	operationCount, err := startWithFault(0)
	require.NoError(t, err)
	require.Positive(t, operationCount)
	var starts sync.WaitGroup
	for index := range operationCount {
		starts.Go(func() {
			_, err := startWithFault(index + 1)
			assert.NoError(t, err)
		})
	}
	starts.Wait()
}

func TestDatabaseThatCannotBeOpenedIsRebuiltFromAPeer(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	count := c.write("east-1", "key", AllSites)
	c.crash("west-1")
	var hasFailed atomic.Bool
	c.nodes["west-1"].setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead && strings.Contains(operation.Path, "MANIFEST") && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	c.start("west-1")
	require.GreaterOrEqual(t, c.read("west-1", "key"), count)
	require.True(t, c.hasDiscardedDatabase("west-1"))
}

// damagedInodeFS cannot remove a directory that contains the file damagedFileName.
type damagedInodeFS struct{ vfs.FS }

const damagedFileName = "damaged-inode"

func (fs damagedInodeFS) RemoveAll(directory string) error {
	if _, err := fs.Stat(fs.PathJoin(directory, damagedFileName)); err == nil {
		return syscall.EUCLEAN
	}
	return fs.FS.RemoveAll(directory)
}

func TestDatabaseWithADamagedInodeIsReplacedByASnapshot(t *testing.T) {
	c := startTestCluster(t, threeVoters, true)
	node := c.nodes["witness-1"]
	c.waitForLeader(threeVoters...)
	c.crash(node.name)
	c.writeRows("east-1", "row", 20, 10<<10)
	c.waitForCompaction("east-1", "west-1")
	require.NoError(t, durable.ReplaceFile(node.disk, "/data/raft/group-1/state/"+damagedFileName, nil))
	var hasFailed atomic.Bool
	node.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, "MANIFEST") && !hasFailed.Swap(true) {
			return syscall.EUCLEAN
		}
		return nil
	})
	c.adjustConfig = func(_ *testNode, config *Config) { config.FS = damagedInodeFS{config.FS} }
	c.start(node.name)
	require.Positive(t, c.read(node.name, "row19"))
	c.waitUntil("a snapshot has replaced the discarded database", func() bool {
		return node.getStatus().DiscardCount > 0 && node.getStatus().SnapshotCount > 0
	})
}
