package topology

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

const (
	east, west, witness = devcluster.East, devcluster.West, devcluster.Witness
	shortRebuildDelay   = 3 * time.Second
	topologyBucket      = "runs"
)

// topologyFixture is a cluster and the writes that it has confirmed.
type topologyFixture struct {
	*harness.Cluster
	t         *testing.T
	mutex     sync.Mutex
	confirmed map[string][]byte
	lastSeed  int
}

func newTopologyFixture(t *testing.T, options devcluster.Options) *topologyFixture {
	options.NodeArguments = append(options.NodeArguments, "--no-tasks")
	return newFixtureWithTasks(t, options)
}

func newFixtureWithTasks(t *testing.T, options devcluster.Options) *topologyFixture {
	options.ShardCount = 2
	const rebuildFlag = "--replica-rebuild-delay="
	if !slices.ContainsFunc(options.NodeArguments, func(argument string) bool { return strings.HasPrefix(argument, rebuildFlag) }) {
		options.NodeArguments = append(options.NodeArguments, rebuildFlag+shortRebuildDelay.String())
	}
	f := &topologyFixture{Cluster: harness.StartCluster(t, options), t: t, confirmed: map[string][]byte{}}
	require.NoError(t, f.East.CreateBucket(t.Context(), topologyBucket))
	for _, size := range []int{0, 1, 4096, 4096, 4096, 4096, 4096, 4096, 1 << 20, 3<<20 + 1} {
		require.NoError(t, f.putNewObject(t.Context(), f.East, size))
	}
	return f
}

func (f *topologyFixture) recordWrite(key string, data []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.confirmed[key] = data
}

func (f *topologyFixture) getConfirmed() map[string][]byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.confirmed)
}

func (f *topologyFixture) putNewObject(ctx context.Context, writer *client.Client, size int) error {
	f.mutex.Lock()
	f.lastSeed++
	seed := f.lastSeed
	f.mutex.Unlock()
	key, data := fmt.Sprint("object-", seed), harness.GenerateBytes(seed, size)
	_, err := writer.PutObject(ctx, topologyBucket, key, data, client.PutOptions{})
	if err == nil {
		f.recordWrite(key, data)
	}
	return err
}

// newSingleAttemptClient returns a client that neither retries nor fails over.
func (f *topologyFixture) newSingleAttemptClient(site string) *client.Client {
	return f.NewClient(client.Config{Endpoints: f.Status.Endpoints[site][:1], DisableRetries: true})
}

// startLoad writes through each site until stop is called, which returns the errors of the failed writes.
func (f *topologyFixture) startLoad(sites ...string) (stop func() []error) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	var errs []error
	initialCount := len(f.getConfirmed())
	for _, site := range slices.Concat(sites, sites) {
		writer := f.newSingleAttemptClient(site)
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if err := f.putNewObject(ctx, writer, 2048); err != nil && ctx.Err() == nil {
					f.mutex.Lock()
					errs = append(errs, err)
					f.mutex.Unlock()
				}
			}
		})
	}
	harness.WaitUntil(f.t, func(t *assert.CollectT) { assert.Greater(t, len(f.getConfirmed()), initialCount+20) })
	return func() []error {
		cancel()
		writers.Wait()
		return errs
	}
}

func (f *topologyFixture) forEachObject(visit func(ctx context.Context, key string, data []byte) error) error {
	group, ctx := errgroup.WithContext(f.t.Context())
	group.SetLimit(32)
	for key, data := range f.getConfirmed() {
		group.Go(func() error { return visit(ctx, key, data) })
	}
	return group.Wait()
}

func (f *topologyFixture) requireObjects(reader *client.Client) {
	f.t.Helper()
	require.NoError(f.t, f.forEachObject(func(ctx context.Context, key string, expected []byte) error {
		data, _, err := reader.GetObject(ctx, topologyBucket, key)
		if err != nil {
			return fmt.Errorf("get %s: %w", key, err)
		} else if !bytes.Equal(data, expected) {
			return fmt.Errorf("%s has %d bytes that differ from the expected %d", key, len(data), len(expected))
		}
		return nil
	}))
}

// checkCopies compares the sites of every object's confirmed copies with expectedSites, which is sorted.
// checkCopies ignores a site that expectedSites lacks: a removed one keeps the copies that it had.
func (f *topologyFixture) checkCopies(expectedSites ...string) error {
	return f.forEachObject(func(ctx context.Context, key string, _ []byte) error {
		status, err := f.East.StatObject(ctx, topologyBucket, key)
		if err != nil {
			return err
		}
		var sites []string
		for _, stored := range status.Copies {
			if slices.Contains(expectedSites, stored.Site) {
				sites = append(sites, stored.Site)
			}
		}
		if slices.Sort(sites); !slices.Equal(sites, expectedSites) {
			return fmt.Errorf("%s has copies %v, expected sites %v", key, status.Copies, expectedSites)
		}
		return nil
	})
}

func (f *topologyFixture) waitForCopies(expectedSites ...string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(t *assert.CollectT) { assert.NoError(t, f.checkCopies(expectedSites...)) })
}

func (f *topologyFixture) runAdmin(arguments ...string) string {
	f.t.Helper()
	output := f.RunCommand(east, harness.Binary, append([]string{"admin"}, arguments...)...)
	f.t.Logf("%s: mobula admin %s\n%s", time.Now().Format("15:04:05.000"), strings.Join(arguments, " "), output)
	return output
}

func (f *topologyFixture) previewChange(arguments ...string) (plan api.ChangePlan) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.runAdmin(append(arguments, "--json")...)), &plan))
	require.False(f.t, plan.Applied)
	return plan
}

func (f *topologyFixture) requireRefusal(expectedMessage string, arguments ...string) {
	f.t.Helper()
	command := f.NewCommand(east, harness.Binary, append([]string{"admin"}, arguments...)...)
	output, _ := command.CombinedOutput()
	require.Equal(f.t, 1, command.ProcessState.ExitCode(), "%s", output)
	require.Contains(f.t, string(output), expectedMessage)
}

func (f *topologyFixture) waitForStatus(check func(t *assert.CollectT, status *api.ClusterStatus)) (status *api.ClusterStatus) {
	f.t.Helper()
	start := time.Now()
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		var err error
		status, err = f.East.GetClusterStatus(f.t.Context())
		require.NoError(t, err)
		check(t, status)
	})
	f.t.Logf("after %v: %s %q", time.Since(start).Round(time.Millisecond), status.Health, status.Problems)
	return status
}

func findNode(status *api.ClusterStatus, name string) api.NodeStatus {
	if index := slices.IndexFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == name }); index >= 0 {
		return status.Nodes[index]
	}
	return api.NodeStatus{}
}

// assertVoters asserts that every group has a leader and only healthy voters, in expectedSites.
func assertVoters(t *assert.CollectT, status *api.ClusterStatus, expectedSites ...string) {
	for _, group := range status.Groups {
		var sites []string
		for _, replica := range group.Replicas {
			assert.Equal(t, api.ReplicaVoter, replica.State, "%s on %s", group.Name, replica.Node)
			sites = append(sites, findNode(status, replica.Node).Site)
		}
		assert.NotEmpty(t, group.Leader, group.Name)
		assert.ElementsMatch(t, expectedSites, sites, group.Name)
	}
}

func assertFiveVoters(t *assert.CollectT, status *api.ClusterStatus) {
	assertVoters(t, status, east, east, west, west, witness)
}

func (f *topologyFixture) waitForHealth() *api.ClusterStatus {
	f.t.Helper()
	return f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.Equal(t, api.HealthHealthy, status.Health, status.Problems)
		assertFiveVoters(t, status)
	})
}

// findControlReplica returns a node of site that holds a replica of the control group.
func (f *topologyFixture) findControlReplica(site string) string {
	status := f.waitForHealth()
	replicas := status.Groups[0].Replicas
	return replicas[slices.IndexFunc(replicas, func(replica api.ReplicaStatus) bool { return findNode(status, replica.Node).Site == site })].Node
}

func (f *topologyFixture) waitForNoReplicaData(names ...string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		for _, name := range names {
			directories, err := filepath.Glob(filepath.Join(f.GetDataDirectory(name), "consensus", "group-?"))
			assert.NoError(t, err)
			assert.Empty(t, directories)
		}
	})
}

// startWrapped runs a node's command as the arguments of wrapper. The test owns the process, and kill ends it.
func (f *topologyFixture) startWrapped(name string, command []string, wrapper ...string) (pid int, kill func()) {
	log, err := os.OpenFile(f.GetLogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(f.t, err)
	defer log.Close()
	arguments := slices.Concat(wrapper, command)
	process := exec.Command(arguments[0], arguments[1:]...)
	process.Stdout, process.Stderr, process.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(f.t, process.Start())
	kill = func() {
		_ = process.Process.Kill() // It may have exited.
		_ = process.Wait()
	}
	f.t.Cleanup(kill)
	return process.Process.Pid, kill
}
