package agent

import (
	"crypto/md5"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/scheduler"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

const rigSlotCount = 2

// rig is a cluster of real shards, a real scheduler and real agents of one core. Its inputs are
// records without bytes, and its tasks run no program: they sleep, and print the input's key.
type rig struct {
	testing.TB
	objects *object.Service
	jobs    *service.Service
	user    *clusterpb.User
	bucket  *clusterpb.Bucket
	holders [2][]*clustertest.Node
	// slowNode runs its tasks ten times slower than the others, from slowAfter into a job.
	slowNode  atomic.Uint32
	slowAfter atomic.Int64
	// The next panicCount attempts panic.
	panicCount atomic.Int64
	// outputSize, unless zero, is the size to which outputs are padded.
	outputSize atomic.Int64
	// runCount counts the tasks that have run, and runDuration sums their times. The other two are in Unix nanoseconds.
	runCount, runDuration, firstStart, lastEnd atomic.Int64
}

// newRig starts nodeCount agents that each finish tasksPerSecond tasks.
func newRig(t testing.TB, shardCount uint32, nodeCount, tasksPerSecond int) *rig {
	r := &rig{TB: t}
	taskDuration := rigSlotCount * time.Second / time.Duration(tasksPerSecond)
	runTask := func(t *attempt, output io.Writer) (*jobpb.Result, error) {
		if r.panicCount.Load() > 0 && r.panicCount.Add(-1) >= 0 {
			panic("injected")
		}
		start := time.Now()
		r.firstStart.CompareAndSwap(0, start.UnixNano())
		isSlowNode := r.slowNode.Load() == uint32(t.output.objects.Member.GetTransport().Self().ID)
		if time.Sleep(taskDuration); isSlowNode && start.UnixNano()-r.firstStart.Load() > r.slowAfter.Load() {
			time.Sleep(9 * taskDuration)
		}
		r.runCount.Add(1)
		r.runDuration.Add(int64(time.Since(start)))
		r.lastEnd.Store(time.Now().UnixNano())
		_, err := io.WriteString(output, r.formatOutput(t.task.Input.Key))
		return &jobpb.Result{NodeName: "east-storage-100"}, err
	}
	running := clustertest.New(t, clustertest.Options{
		ShardCount: shardCount, StorageNodesPerSite: nodeCount / 2, GatewaysPerSite: 1, RoundTrip: 20 * time.Millisecond, TaskMillicores: 1000,
		IsLightweight: true,
		Setup:         func(node *clustertest.Node) { r.startRole(node, runTask) },
	})
	for index, node := range running.ListNodes(clusterpb.Role_ROLE_STORAGE) {
		r.holders[index/(nodeCount/2)] = append(r.holders[index/(nodeCount/2)], node)
	}
	var err error
	clustertest.UseHostImage(t, r.objects.Member)
	r.user, _, err = r.objects.Member.CreateUser(t.Context(), "user", false)
	require.NoError(t, err)
	r.bucket, err = r.objects.CreateBucket(t.Context(), "runs", r.user.Id)
	require.NoError(t, err)
	return r
}

func formatRigKey(number int) string {
	return fmt.Sprintf("in/flowcell-0042/sample-%09d.fastq.gz", number)
}

func (r *rig) formatOutput(key string) string {
	return fmt.Sprintf("%-*s\n", max(0, r.outputSize.Load()-1), key[len(key)-18:len(key)-9])
}

func (r *rig) startRole(node *clustertest.Node, runTask func(*attempt, io.Writer) (*jobpb.Result, error)) {
	records := metadata.NewClient(node.Member, node.Logger)
	node.AddCleanup(records.Close)
	if node.Host != nil {
		server, err := metadata.NewServer(node.Host, records, nil, node.Logger)
		require.NoError(r, err)
		node.AddCleanup(server.Close)
		return
	}
	objects := object.NewService(node.Member, records, blob.NewClient(node.Transport), node.Logger)
	if node.HasRole(clusterpb.Role_ROLE_STORAGE) {
		store, err := blob.OpenStore(blob.Config{FS: vfs.NewMem(), Directory: "/blobs", Logger: node.Logger})
		require.NoError(r, err)
		node.AddCleanup(func() { _ = store.Close() })
		blob.Serve(node.Transport, store, objects.Blobs)
		started, err := New(Config{Objects: objects, Logger: node.Logger, Resources: Resources{1000, 1 << 30, 1 << 30}, Directory: r.TempDir()})
		require.NoError(r, err)
		started.runTask = runTask
		node.AddCleanup(started.Close)
	} else if node.Site == clustertest.East {
		started, err := scheduler.New(objects, node.Logger)
		require.NoError(r, err)
		node.AddCleanup(started.Close)
		r.objects, r.jobs = objects, service.NewService(objects, node.Logger)
	}
}

func (r *rig) putInputs(count int) {
	const workerCount = 4096
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() (err error) {
			for number := worker; number < count && err == nil; number += workerCount {
				err = r.putInput(formatRigKey(number))
			}
			return err
		})
	}
	require.NoError(r, group.Wait())
}

func (r *rig) putInput(key string) error {
	records := r.objects.Metadata
	ticket := records.OpenTicket(records.ComputeShard(r.bucket.Id, key))
	defer ticket.Close()
	stored, digest := &blobpb.Blob{Id: ticket.ID, Size: 20_000, Checksum: rand.Uint64()}, md5.Sum([]byte(key))
	for _, nodes := range r.holders {
		stored.Copies = append(stored.Copies, &blobpb.Copy{Node: uint32(nodes[rand.IntN(len(nodes))].ID), Id: ticket.ID})
	}
	return records.PutObject(r.Context(), ticket, metadatapb.NewBucketRef(r.bucket), &metadatapb.Object{Key: key, Blob: stored, Md5: digest[:]}, nil)
}

// runJob returns the ID of a job that has succeeded.
func (r *rig) runJob() string {
	spec := api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "cat"}}, Inputs: []string{"s3://runs/in/"}, Output: "s3://runs/out/"}
	id, err := r.jobs.SubmitJob(r.Context(), r.user, &api.SubmitRequest{Spec: spec})
	require.NoError(r, err)
	status, err := r.jobs.GetStatus(r.Context(), r.user, id, int(clustertest.Timeout.Milliseconds()))
	require.NoError(r, err)
	require.Equal(r, api.JobSucceeded, status.State, "%+v", status)
	return id
}

// requireOutputs reads the job's outputs as a reducer does.
func (r *rig) requireOutputs(id string, inputCount int) {
	expected, actual := md5.New(), md5.New()
	for number := range inputCount {
		_, _ = io.WriteString(expected, r.formatOutput(formatRigKey(number)))
	}
	require.NoError(r, r.jobs.WriteOutputs(r.Context(), r.user, id, "", 0, actual))
	require.Equal(r, expected.Sum(nil), actual.Sum(nil))
}

func TestManySessionsCommitEachResultOnce(t *testing.T) {
	const inputCount = 10_000
	r := newRig(t, 2, 20, 1000)
	r.putInputs(inputCount)
	r.requireOutputs(r.runJob(), inputCount)
}

func readProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkJobWithoutPrograms offers the commit path 300 results a second from each session. Its CPU time is that
// of all nodes and of the emulated links. MOBULA_RIG_PROFILE names a file for a profile of the timed jobs, with the label "role".
func BenchmarkJobWithoutPrograms(b *testing.B) {
	for _, size := range []struct{ nodeCount, inputCount, outputSize int }{
		{300, 200_000, 10}, {1000, 200_000, 10}, {1000, 1_000_000, 10},
		// Stored outputs need about 30 connections for each node, and an emulated link has seven file descriptors.
		{60, 40_000, 10}, {60, 40_000, 1000}, {60, 40_000, 10_000},
	} {
		b.Run(fmt.Sprint(size.nodeCount, "-nodes-", size.inputCount, "-inputs-", size.outputSize, "-byte-outputs"), func(b *testing.B) {
			r := newRig(b, 16, size.nodeCount, 300)
			r.outputSize.Store(int64(size.outputSize))
			r.putInputs(size.inputCount)
			id := r.runJob()
			if path := os.Getenv("MOBULA_RIG_PROFILE"); path != "" {
				profile, err := os.Create(path)
				require.NoError(b, err)
				defer profile.Close()
				require.NoError(b, pprof.StartCPUProfile(profile))
			}
			startCPU, startCounts := readProcessCPU(b), counter.ReadAll()
			for b.Loop() {
				id = r.runJob()
			}
			pprof.StopCPUProfile()
			taskCount := float64(b.N * size.inputCount)
			b.ReportMetric(float64((readProcessCPU(b)-startCPU).Microseconds())/taskCount, "cpu-µs/task")
			for _, name := range []string{"result_batches", "served.job.Exchange", "served.blob.Put", "served.metadata.Propose", "database_rows"} {
				b.ReportMetric(float64(counter.ReadAll()[name]-startCounts[name])/taskCount, name+"/task")
			}
			start := time.Now()
			r.requireOutputs(id, size.inputCount)
			b.ReportMetric(time.Since(start).Seconds(), "cat-s")
		})
	}
}

// BenchmarkJobTail runs jobs that need little CPU time, and reports the time before
// the first task, a slot's mean idle time between that and the last task, and the time after it.
func BenchmarkJobTail(b *testing.B) {
	const nodeCount, tasksPerSecond = 32, 400
	for _, tasksPerNode := range []int{50, 280} {
		for _, hasSlowNode := range []bool{false, true} {
			b.Run(fmt.Sprint(tasksPerNode, "-tasks-per-node-slow-node-", hasSlowNode), func(b *testing.B) {
				r := newRig(b, 16, nodeCount, tasksPerSecond)
				if r.putInputs(nodeCount * tasksPerNode); hasSlowNode {
					r.slowNode.Store(uint32(r.holders[0][0].ID))
					r.slowAfter.Store(int64(time.Duration(tasksPerNode) * time.Second / tasksPerSecond * 6 / 10))
				}
				time.Sleep(2 * time.Second) // Leaders move to their preferred nodes.
				r.runJob()
				r.runCount.Store(0)
				r.runDuration.Store(0)
				var startDuration, closeDuration time.Duration
				exchangeCount := counter.Get("served.job.Exchange")
				exchangeCount.Store(0)
				for b.Loop() {
					start := time.Now()
					r.firstStart.Store(0)
					r.runJob()
					startDuration += time.Unix(0, r.firstStart.Load()).Sub(start)
					closeDuration += time.Since(time.Unix(0, r.lastEnd.Load()))
				}
				jobCount := float64(b.N)
				idleDuration := b.Elapsed() - startDuration - closeDuration - time.Duration(r.runDuration.Load())/nodeCount/rigSlotCount
				for name, duration := range map[string]time.Duration{"start-ms": startDuration, "idle-ms": idleDuration, "close-ms": closeDuration} {
					b.ReportMetric(1000*duration.Seconds()/jobCount, name)
				}
				b.ReportMetric(float64(r.runCount.Load())/jobCount/float64(nodeCount*tasksPerNode), "runs/task")
				b.ReportMetric(float64(exchangeCount.Load())/jobCount/nodeCount, "exchanges/node")
			})
		}
	}
}
