package jobs

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// slowCommand copies its input and appends a random line, so two attempts never have the same output.
const slowCommand = "sleep 0.2; cat; echo $RANDOM$RANDOM"

// startSlowJob stores enough inputs to keep the cluster busy for seconds, and submits slowCommand over them.
func startSlowJob(t *testing.T, c *harness.Cluster) (id string, inputs map[string][]byte) {
	require.NoError(t, c.East.CreateBucket(t.Context(), bucket))
	inputs = map[string][]byte{}
	for index := range 600 {
		inputs[fmt.Sprintf("inputs/%04d", index)] = fmt.Appendf(nil, "sample %d\n", index)
	}
	harness.PutObjects(t, c.East, inputs)
	id, err := c.West.SubmitJob(t.Context(), &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: slowCommand}},
		Inputs: []string{"s3://runs/inputs/"}, Output: "s3://runs/outputs/",
	})
	require.NoError(t, err)
	return id, inputs
}

// slowJobOptions limit each node to four tasks, so that the job's duration does not depend on the machine.
var slowJobOptions = devcluster.Options{NodeArguments: []string{"--task-slots=4"}}

func waitForProgress(t *testing.T, c *harness.Cluster, id string) (status *api.JobStatus) {
	require.Eventually(t, func() bool {
		var err error
		status, err = c.West.GetJobStatus(t.Context(), id)
		return err == nil && status.SucceededCount > 20
	}, harness.RecoveryTimeout, harness.PollInterval)
	require.Equal(t, api.JobRunning, status.State)
	return status
}

func requireOneResultForEachInput(t *testing.T, c *harness.Cluster, id string, inputs map[string][]byte) *api.JobStatus {
	ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
	defer cancel()
	var lastStatus *api.JobStatus
	status, err := c.West.WaitJob(ctx, id, client.WaitOptions{OnStatus: func(s *api.JobStatus) { lastStatus = s }})
	require.NoError(t, err, "last status: %+v", lastStatus)
	require.Equal(t, api.JobSucceeded, status.State)
	require.EqualValues(t, len(inputs), status.InputCount)
	require.EqualValues(t, len(inputs), status.SucceededCount)

	keys := slices.Sorted(maps.Keys(inputs))
	var resultInputs, resultOutputs, listedOutputs []string
	require.NoError(t, c.East.ScanJobResults(ctx, id, false, func(result *api.TaskResult) error {
		resultInputs, resultOutputs = append(resultInputs, strings.TrimPrefix(result.Input, "s3://runs/")), append(resultOutputs, result.Output)
		return nil
	}))
	require.Equal(t, keys, resultInputs)
	for entry, err := range c.East.ListObjects(ctx, bucket, client.ListOptions{Prefix: "outputs/"}) {
		require.NoError(t, err)
		listedOutputs = append(listedOutputs, client.FormatURL(bucket, entry.Key))
	}
	require.Equal(t, resultOutputs, listedOutputs)

	var output bytes.Buffer
	require.NoError(t, c.East.WriteJobOutputs(ctx, id, &output))
	lines := slices.Collect(strings.Lines(output.String()))
	require.Len(t, lines, 2*len(keys))
	for index, key := range keys {
		require.Equal(t, string(inputs[key]), lines[2*index])
	}
	return status
}

// waitForBusyNode returns a storage node that runs tasks. One that has been slow gets none.
func waitForBusyNode(t *testing.T, c *harness.Cluster) (name string) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := c.West.GetClusterStatus(t.Context())
		require.NoError(collect, err)
		index := slices.IndexFunc(status.Nodes, func(node api.NodeStatus) bool {
			return node.RunningTaskCount > 0 && !node.Slow
		})
		require.GreaterOrEqual(collect, index, 0, "no node runs a task")
		name = status.Nodes[index].Name
	}, harness.RecoveryTimeout, harness.PollInterval)
	return name
}

func TestStorageNodeKilledMidJob(t *testing.T) {
	c := harness.StartCluster(t, slowJobOptions)
	id, inputs := startSlowJob(t, c)
	waitForProgress(t, c, id)
	require.NoError(t, c.Kill(t.Context(), waitForBusyNode(t, c)))
	require.Positive(t, requireOneResultForEachInput(t, c, id, inputs).RetryCount)
}

func TestSchedulerKilledMidJob(t *testing.T) {
	c := harness.StartCluster(t, slowJobOptions)
	id, inputs := startSlowJob(t, c)
	scheduler := waitForProgress(t, c, id).Scheduler
	require.NoError(t, c.Kill(t.Context(), scheduler))
	require.NotEqual(t, scheduler, requireOneResultForEachInput(t, c, id, inputs).Scheduler)
}

func TestJobSurvivesFullRestart(t *testing.T) {
	c := harness.StartCluster(t, slowJobOptions)
	id, inputs := startSlowJob(t, c)
	waitForProgress(t, c, id)
	require.NoError(t, c.Kill(t.Context(), devcluster.East, devcluster.West, devcluster.Witness))
	c.Restart(devcluster.Options{})
	requireOneResultForEachInput(t, c, id, inputs)
}

func TestJobWaitsForUnreachableSite(t *testing.T) {
	c := harness.StartCluster(t, slowJobOptions)
	id, inputs := startSlowJob(t, c)
	waitForProgress(t, c, id)
	require.NoError(t, c.Partition(t.Context(), "east:west", "east:witness"))
	require.Eventually(t, func() bool {
		status, err := c.West.GetJobStatus(t.Context(), id)
		return err == nil && status.State == api.JobRunning && strings.Contains(status.Waiting, devcluster.East)
	}, harness.RecoveryTimeout, harness.PollInterval)
	require.NoError(t, c.Heal(t.Context()))
	requireOneResultForEachInput(t, c, id, inputs)
}

func TestJobReadsInputsAsTheyWereAtSubmit(t *testing.T) {
	c := harness.StartCluster(t, slowJobOptions)
	id, inputs := startSlowJob(t, c)
	changed := map[string][]byte{"inputs/9999": []byte("added\n")}
	var deleted []string
	for index, key := range slices.Sorted(maps.Keys(inputs)) {
		if index%2 == 0 {
			deleted = append(deleted, key)
		} else {
			changed[key] = []byte("overwritten\n")
		}
	}
	require.NoError(t, c.East.DeleteObjects(t.Context(), bucket, deleted))
	harness.PutObjects(t, c.West, changed)
	// A new scheduler lists the inputs again, after the changes.
	require.NoError(t, c.Kill(t.Context(), waitForProgress(t, c, id).Scheduler))
	requireOneResultForEachInput(t, c, id, inputs)
}
