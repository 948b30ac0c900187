package service_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
)

const waitTimeout = time.Minute

// storedOutput is a map command whose output is too large to be inline. Its first line is the input's.
const storedOutput = "cat; seq 100"

func TestMain(m *testing.M) {
	sandbox.RunChildIfRequested()
	os.Exit(m.Run())
}

// fixture is a user with a bucket, on a whole cluster.
type fixture struct {
	*testing.T
	cluster *nodetest.Cluster
	objects *object.Service
	jobs    *service.Service
	user    *clusterpb.User
	bucket  *clusterpb.Bucket
}

func startCluster(t *testing.T, storageNodesPerSite int) *nodetest.Cluster {
	return nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: storageNodesPerSite, Configure: func(config *node.Config) { config.TaskSlots = 2 }})
}

var fixtureCount atomic.Int64

func newFixture(t *testing.T, running *nodetest.Cluster) *fixture {
	f := &fixture{T: t, cluster: running}
	f.useGateway(clustertest.East)
	name := fmt.Sprintf("user-%d", fixtureCount.Add(1))
	key := running.CreateUser(name)
	f.user = f.objects.Member.GetMap().GetUser(key.UserId)
	var err error
	f.bucket, err = f.objects.CreateBucket(t.Context(), name, f.user.Id)
	require.NoError(t, err)
	return f
}

func (f *fixture) useGateway(site string) {
	gateway := f.cluster.GetGateway(site)
	f.objects, f.jobs = gateway.Objects, gateway.Jobs
}

func (f *fixture) getURL(key string) string { return "s3://" + f.bucket.Name + "/" + key }

func (f *fixture) putObjects(contents map[string]string) {
	var group errgroup.Group
	group.SetLimit(64)
	for key, content := range contents {
		group.Go(func() error {
			writer := f.objects.NewWriter(f.Context(), f.bucket, key, object.WriteOptions{SizeHint: int64(len(content))})
			defer writer.Close()
			if _, err := io.WriteString(writer, content); err != nil {
				return err
			}
			_, err := writer.CommitObject(nil, nil)
			return err
		})
	}
	require.NoError(f, group.Wait())
}

// putNumbers stores in/000 and so on, each holding its own name as a line, and returns their concatenation.
func (f *fixture) putNumbers(count int) string {
	contents := map[string]string{}
	var concatenation strings.Builder
	for index := range count {
		contents[fmt.Sprintf("in/%03d", index)] = fmt.Sprintf("%03d\n", index)
		fmt.Fprintf(&concatenation, "%03d\n", index)
	}
	f.putObjects(contents)
	return concatenation.String()
}

func (f *fixture) getObject(key string) *metadatapb.Object {
	stored, err := f.objects.GetObject(f.Context(), f.bucket, key)
	require.NoError(f, err)
	return stored
}

func (f *fixture) listKeys(bucket *clusterpb.Bucket, prefix string) (keys []string) {
	listing, err := f.objects.ListObjects(f.Context(), bucket, metadata.ListOptions{Prefix: prefix, Limit: 1000})
	require.NoError(f, err)
	for _, stored := range listing.Objects {
		keys = append(keys, stored.Key)
	}
	return keys
}

func mapPhase(command string) api.Phase { return api.Phase{Type: api.Map, Command: command} }

func reducePhase(command string, reducerCount int) api.Phase {
	return api.Phase{Type: api.Reduce, Command: command, ReducerCount: reducerCount}
}

// newSpec returns a job over the prefix in/ that writes under out/.
func (f *fixture) newSpec(phases ...api.Phase) api.JobSpec {
	return api.JobSpec{Phases: phases, Inputs: []string{f.getURL("in/")}, Output: f.getURL("out/")}
}

func (f *fixture) submitJob(spec api.JobSpec) string {
	id, err := f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Spec: spec})
	require.NoError(f, err)
	return id
}

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(20 * time.Millisecond) {
		require.True(f, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func (f *fixture) waitForStatus(id string, isSatisfied func(*api.JobStatus) bool) (status *api.JobStatus) {
	var err error
	defer func() { f.Logf("last status: %+v, error: %v", status, err) }()
	f.waitUntil("the job has the expected status", func() bool {
		status, err = f.jobs.GetStatus(f.Context(), f.user, id, 0)
		return status != nil && isSatisfied(status)
	})
	return status
}

// waitForEnd checks the final state, and that the counts agree with the results.
func (f *fixture) waitForEnd(id string, expected api.JobState) (*api.JobStatus, []*api.TaskResult) {
	status, err := f.jobs.GetStatus(f.Context(), f.user, id, int(waitTimeout.Milliseconds()))
	require.NoError(f, err)
	var results []*api.TaskResult
	var failures []api.TaskError
	inputCounts := map[string]int64{}
	require.NoError(f, f.jobs.ScanResults(f.Context(), f.user, id, false, func(result *api.TaskResult) error {
		results = append(results, result)
		if result.Input != "" {
			inputCounts[result.Status]++
		}
		if result.Error != nil {
			failures = append(failures, *result.Error)
		}
		return nil
	}))
	require.Equal(f, expected, status.State, "status %+v, failures %+v", status, failures)
	require.Empty(f, status.Error)
	require.Equal(f, status.InputCount, status.SucceededCount+status.FailedCount)
	require.Equal(f, []int64{status.SucceededCount, status.FailedCount}, []int64{inputCounts["succeeded"], inputCounts["failed"]})
	return status, results
}

func (f *fixture) readOutputs(id string) string {
	var output bytes.Buffer
	require.NoError(f, f.jobs.WriteOutputs(f.Context(), f.user, id, "", 0, &output))
	return output.String()
}

// runJob returns the outputs of a job that must succeed.
func (f *fixture) runJob(spec api.JobSpec) string {
	id := f.submitJob(spec)
	f.waitForEnd(id, api.JobSucceeded)
	return f.readOutputs(id)
}

func (f *fixture) hasIntermediates(id string) bool {
	return len(f.listKeys(f.objects.Member.GetMap().GetBucketByID(cluster.GetIntermediateBucketID(f.user.Id)), id)) > 0
}

// isPinned reports whether the snapshot of record can still be scanned at its indexes. Any replica that has reached
// an index answers that scan, even one that has not applied the release yet. A scan at index 0 is linearizable.
func (f *fixture) isPinned(record *jobpb.Record) bool {
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	linearizable := proto.CloneOf(record.Plan)
	clear(linearizable.SnapshotIndexes)
	for _, plan := range []*jobpb.Plan{record.Plan, linearizable} {
		if _, err := table.ScanTasks(ctx, f.objects, plan, func([]*jobpb.Task) error { return nil }); err != nil {
			require.ErrorIs(f, err, metadata.ErrNoSuchSnapshot)
			return false
		}
	}
	return true
}

func (f *fixture) getRecord(id string) *jobpb.Record {
	record, err := job.GetRecord(f.Context(), f.objects.Metadata, id)
	require.NoError(f, err)
	return record
}
