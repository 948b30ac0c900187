package simulation

import (
	"context"
	"crypto/md5"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/job/agent"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

var (
	jobNodeCount  = flag.Int("job-nodes", 24, "storage nodes of TestLargeJob")
	jobInputCount = flag.Int("job-inputs", 2000, "inputs of TestLargeJob")
	jobShardCount = flag.Uint("job-shards", 2, "shards of TestLargeJob")
	jobScenarios  = flag.String("job-scenarios", "idle,files,stdout,slow-tasks,stall:90ms,kill-scheduler,kill",
		"the jobs of TestLargeJob, in order: idle, busy-witness, busy-host, files (with a busy host), idle-files, slow-tasks, "+
			"stdout (outputs of 4 KB, which are then read over several networks), "+
			"or stall (of a storage node), kill-scheduler or kill with an optional delay, as in kill:200ms")
	jobProfilePath = flag.String("job-profile", "", "file for a CPU profile of the last job of TestLargeJob, with the label role")
)

const (
	// These are the times of the filter command and of a pipeline in bash on one core, and that of a prepared sandbox's start.
	filterDuration, pipelineDuration, sandboxDuration = 200 * time.Microsecond, 10 * time.Millisecond, 15 * time.Millisecond
	metadataCoreCount                                 = 4
	// busyUtilization leaves jobs only their minimum share of a metadata host.
	idleUtilization, busyUtilization = 0.4, 0.8
	killedStorageNodeCount           = 10
	stallDuration                    = 700 * time.Millisecond
	// namedFileSize is too large for an inline blob.
	namedFileSize = blobpb.MaxInlineSize + 1
)

// timeline has the first and last time of each kind of event since start.
type timeline struct {
	mutex sync.Mutex
	start time.Time
	spans map[string]eventSpan
}

type eventSpan struct {
	first, last time.Duration
	count       int
}

func (l *timeline) recordEvent(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.spans == nil {
		return
	}
	span := l.spans[name]
	if span.last = time.Since(l.start); span.count == 0 {
		span.first = span.last
	}
	span.count++
	l.spans[name] = span
}

func (l *timeline) recordRequest(request any) {
	recordOperation := func(operation any) {
		_, name, _ := strings.Cut(fmt.Sprintf("%T", operation), "_")
		l.recordEvent(name)
	}
	switch request := request.(type) {
	case *metadatapb.Query:
		recordOperation(request.Operation)
	case *metadatapb.ProposeRequest:
		for _, encoded := range request.Command.GetMutations() {
			var mutation metadatapb.Mutation
			if mutation.UnmarshalVTUnsafe(encoded) == nil {
				recordOperation(mutation.Operation)
			}
		}
	case *jobpb.ExchangeRequest:
		if l.recordEvent("Exchange"); len(request.Assignments) > 0 {
			l.recordEvent("Exchange with tasks")
		}
	}
}

// restart returns the spans so far, in order.
func (l *timeline) restart() (text string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, name := range slices.SortedFunc(maps.Keys(l.spans), func(a, b string) int { return int(l.spans[a].first - l.spans[b].first) }) {
		span := l.spans[name]
		text += fmt.Sprintf("\n%6d to %6d ms %8d %s", span.first.Milliseconds(), span.last.Milliseconds(), span.count, name)
	}
	l.start, l.spans = time.Now(), map[string]eventSpan{}
	return text
}

// largeCluster has storage nodes of one core each. Its inputs are empty, and a task prints its input's URL.
type largeCluster struct {
	*Cluster
	timeline
	t       *testing.T
	gateway *node.Node
	user    *clusterpb.User

	outputNetwork outputNetwork
}

// newCoreSimulator runs one task at a time. A command is a task's duration, a word that tells jobs apart, and its scenario.
func (c *largeCluster) newCoreSimulator() agent.Simulator {
	var mutex sync.Mutex
	var busyUntil time.Time
	var lastCommand string
	return func(ctx context.Context, command, inputURL string, _ agent.SimulatedRow, _ io.Reader, stdout io.Writer) (map[string][]byte, error) {
		durationText, _, _ := strings.Cut(command, " ")
		duration, err := time.ParseDuration(durationText)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		if command != lastCommand {
			duration, lastCommand = duration+sandboxDuration, command
		}
		delay := max(0, time.Until(busyUntil)) + duration
		busyUntil = time.Now().Add(delay)
		mutex.Unlock()
		if err = wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		c.recordEvent("task ends")
		number := inputURL[len(inputURL)-18 : len(inputURL)-9]
		if strings.HasSuffix(command, " stdout") {
			number = padOutput(number)
		}
		if _, err = fmt.Fprintln(stdout, number); err != nil || !strings.HasSuffix(command, "files") {
			return nil, err
		}
		return map[string][]byte{"sample-" + number + ".head": make([]byte, namedFileSize)}, nil
	}
}

func newLargeCluster(t *testing.T) *largeCluster {
	c := &largeCluster{t: t}
	layout := Layout{HasSpares: true, ShardCount: uint32(*jobShardCount), MaxSyncDelay: 2 * time.Millisecond, ExtraMetadataNodeCount: 1}
	layout.Configure = func(config *node.Config) {
		config.TaskSlots, config.TaskSimulator, config.MetadataCacheBytes = 1, c.newCoreSimulator(), 1<<30
		if config.Name == readingGateway {
			config.Logger = slog.New(slog.NewMultiHandler(config.Logger.Handler(), newStreamLogHandler(t)))
		}
		// The inputs have no copies, which maintenance would try to repair.
		config.Maintenance, config.ReplicaRebuildDelay, config.StateHashInterval = maintenance.Config{Disabled: true}, 0, 0
	}
	var err error
	c.Cluster, err = NewCluster(t.Context(), t.TempDir(), 1, layout)
	require.NoError(t, err)
	c.network.observeRequest, c.network.computeExtraDelay = c.recordRequest, c.outputNetwork.computeDelay
	_, err = c.Grow(t.Context(), *jobNodeCount/2)
	require.NoError(t, err)
	c.gateway = c.selectMachines(readingGateway)[0].node
	clustertest.UseHostImage(t, c.gateway.Member)
	c.user, _, err = c.gateway.Member.CreateUser(t.Context(), "user", false)
	require.NoError(t, err)
	return c
}

func (c *largeCluster) listMachines(role clusterpb.Role, site string) []*machine {
	return slices.DeleteFunc(c.selectMachines(site), func(m *machine) bool { return m.role != role })
}

func (c *largeCluster) putInputs() {
	const workerCount = 4096
	ctx, records := c.t.Context(), c.gateway.Objects.Metadata
	bucket, err := c.gateway.Objects.CreateBucket(ctx, "runs", c.user.Id)
	require.NoError(c.t, err)
	holders := [...][]*machine{c.listMachines(clusterpb.Role_ROLE_STORAGE, devcluster.East), c.listMachines(clusterpb.Role_ROLE_STORAGE, devcluster.West)}
	putInput := func(key string) error {
		ticket := records.OpenTicket(records.ComputeShard(bucket.Id, key))
		defer ticket.Close()
		stored, digest := &blobpb.Blob{Id: ticket.ID, Checksum: rand.Uint64()}, md5.Sum([]byte(key))
		for _, machines := range holders {
			holder := rpc.ComputeNodeID(machines[rand.IntN(len(machines))].Name)
			stored.Copies = append(stored.Copies, &blobpb.Copy{Node: uint32(holder), Id: ticket.ID})
		}
		return records.PutObject(ctx, ticket, metadatapb.NewBucketRef(bucket), &metadatapb.Object{Key: key, Blob: stored, Md5: digest[:]}, nil)
	}
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() (err error) {
			for number := worker; number < *jobInputCount && err == nil; number += workerCount {
				err = putInput(fmt.Sprintf("in/flowcell-0042/sample-%09d.fastq.gz", number))
			}
			return err
		})
	}
	require.NoError(c.t, group.Wait())
}

// setUtilization reports a constant load on each metadata host, since simulated work takes no time.
func (c *largeCluster) setUtilization(busyName string) {
	for _, m := range c.machines {
		if m.role != clusterpb.Role_ROLE_METADATA || m.node == nil {
			continue
		}
		utilization := idleUtilization
		if m.Name == busyName {
			utilization = busyUtilization
		}
		for range 10 {
			m.node.GetBudget().RecordCPU(metadataCoreCount, utilization)
		}
	}
}

// runJob returns the time from the submission to the end of the wait, and verifies the outputs.
func (c *largeCluster) runJob(scenario string, profile io.Writer) time.Duration {
	t, ctx, jobs := c.t, c.t.Context(), c.gateway.Jobs
	name, delayText, _ := strings.Cut(scenario, ":")
	c.setUtilization(map[string]string{"busy-witness": "witness-metadata-1", "busy-host": "west-metadata-1", "files": "west-metadata-1"}[name])
	time.Sleep(time.Second)
	taskDuration := filterDuration
	if name == "slow-tasks" {
		taskDuration = pipelineDuration
	}
	command := fmt.Sprint(taskDuration, " ", rand.Uint64(), " ", name)
	spec := api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: command}}, Inputs: []string{"s3://runs/in/"}, Output: "s3://runs/out/"}
	if strings.HasSuffix(name, "files") {
		spec.Publish = fmt.Sprintf("s3://runs/published/%x/", rand.Uint64())
	}
	if profile != nil {
		require.NoError(t, startProfile(profile))
	}
	c.restart()
	start := time.Now()
	id, err := jobs.SubmitJob(ctx, c.user, &api.SubmitRequest{Spec: spec})
	require.NoError(t, err)
	c.recordEvent("submit returns")
	var victims []string
	var fault sync.WaitGroup
	switch name {
	case "kill-scheduler":
		victims = []string{"east-scheduler-1"}
	case "kill":
		victims = []string{"east-metadata-1", "east-scheduler-1"}
		for _, m := range c.listMachines(clusterpb.Role_ROLE_STORAGE, devcluster.East)[:min(killedStorageNodeCount, *jobNodeCount/8)] {
			victims = append(victims, m.Name)
		}
	}
	delay, _ := time.ParseDuration(delayText)
	if name == "stall" {
		fault.Go(func() {
			time.Sleep(delay)
			_ = c.Pause("west-storage-1") // Neither call can fail.
			time.Sleep(stallDuration)
			_ = c.Resume("west-storage-1")
		})
	}
	if victims != nil {
		fault.Go(func() {
			time.Sleep(delay)
			c.recordEvent("kill")
			_ = c.Kill(ctx, victims...) // Start fails if a disk was not saved.
		})
	}
	status, err := jobs.GetStatus(ctx, c.user, id, int(time.Minute.Milliseconds()))
	duration := time.Since(start)
	if profile != nil {
		stopProfile()
	}
	require.NoError(t, err)
	require.Equal(t, api.JobSucceeded, status.State, "%+v", status)
	t.Logf("%s: %d ms%s", scenario, duration.Milliseconds(), c.restart())

	if name == "stdout" {
		c.timeOutputStreams(id)
		return duration
	}
	expected, actual := md5.New(), md5.New()
	for number := range *jobInputCount {
		fmt.Fprintf(expected, "%09d\n", number)
	}
	require.NoError(t, jobs.WriteOutputs(ctx, c.user, id, "", 0, actual))
	require.Equal(t, expected.Sum(nil), actual.Sum(nil))
	if fault.Wait(); victims != nil {
		require.NoError(t, c.Start(ctx, victims...))
		require.NoError(t, c.WaitUntilReady(ctx))
		time.Sleep(10 * time.Second) // The leaders return.
	}
	return duration
}

// The profiler's goroutine must not belong to the bubble, so one outside it serves these requests.
var profileRequests = make(chan func())

func startProfile(output io.Writer) (err error) {
	runOutsideBubble(func() { err = pprof.StartCPUProfile(output) })
	return err
}

func stopProfile() { runOutsideBubble(pprof.StopCPUProfile) }

func runOutsideBubble(run func()) {
	profileRequests <- run
	profileRequests <- func() {}
}

// TestLargeJob runs jobs on unmodified nodes, in a time in which only tasks, links, syncs and timers count.
// With -v it prints each job's timeline. See journal/job-critical-path.md.
func TestLargeJob(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // As in TestPromisesHoldInSimulation.
	var profile io.Writer
	if *jobProfilePath != "" {
		file, err := os.Create(*jobProfilePath)
		require.NoError(t, err)
		defer file.Close()
		profile = file
		go func() {
			for run := range profileRequests {
				run()
			}
		}()
	}
	runInBubble(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // The bubble must outlast the timeouts of abandoned calls.
		c := newLargeCluster(t)
		c.putInputs()
		time.Sleep(5 * time.Second) // Leaders move to their preferred nodes, and connections open.
		scenarios := strings.Split(*jobScenarios, ",")
		for index, scenario := range scenarios {
			// A first job's profile would mostly show the first touches of memory.
			var jobProfile io.Writer
			if index == len(scenarios)-1 {
				jobProfile = profile
			}
			if duration := c.runJob(scenario, jobProfile); scenario == "kill-scheduler" {
				require.Less(t, duration, time.Second, "in simulated time, the successor has waited for the liveness timeout")
			}
		}
		require.NoError(t, c.Down(t.Context()))
	})
}
