package service_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func startClusterWithCapacity(t *testing.T, capacityBytes uint64) *nodetest.Cluster {
	return nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		config.TaskSlots, config.StorageCapacityBytes = 4, capacityBytes
	}})
}

func TestEndedJobsYieldTheirSpaceToObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClusterWithCapacity(t, 64<<20))
	other := newFixture(t, f.cluster)
	f.putNumbers(1)
	other.putNumbers(1)
	small, _ := other.runToEnd(other.newSpec(mapPhase("head -c 2M /dev/zero"), reducePhase("wc -c", 1)), api.JobSucceeded)
	spec := f.newSpec(mapPhase("head -c 24M /dev/zero"), reducePhase("wc -c", 1))
	large, _ := f.runToEnd(spec, api.JobSucceeded)
	f.putObjects(map[string]string{"first": strings.Repeat("a", 9<<20)})
	f.waitUntil("the large job's outputs are evicted", func() bool { return !f.hasIntermediates(large.ID) })
	require.True(t, other.hasIntermediates(small.ID))
	require.Equal(t, fmt.Sprintln(24<<20), f.readOutputs(large.ID))
}

func (f *fixture) writeZeros(writer *object.Writer, size int) error {
	defer writer.Close()
	_, err := writer.Write(make([]byte, size))
	if err == nil {
		_, err = writer.CommitObject(nil, nil)
	}
	return err
}

func TestTaskOutputsLeaveSpaceForWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClusterWithCapacity(t, 64<<20))
	f.putNumbers(1)
	east, west := f.cluster.GetNode("east-storage-1").Member, f.cluster.GetNode("west-storage-1").Member
	f.waitUntil("both stores have reported their space", func() bool {
		getStatus := f.objects.Member.GetNodeStatus
		return getStatus(east.GetTransport().Self().ID).GetFreeBytes() > 0 &&
			getStatus(west.GetTransport().Self().ID).GetFreeBytes() > 0
	})
	// Each output starts while there is room for it, so only the stores can bound their sum.
	var outputs []*object.Writer
	for index := range 3 {
		options := object.WriteOptions{SizeHint: -1, IsTaskOutput: true}
		outputs = append(outputs, f.objects.NewWriter(t.Context(), f.bucket, fmt.Sprint("output", index), options))
	}
	require.NoError(t, f.writeZeros(outputs[0], 20<<20))
	require.NoError(t, f.writeZeros(outputs[1], 20<<20))
	require.Equal(t, rpc.NoSpace, rpc.GetCode(f.writeZeros(outputs[2], 21<<20)))
	f.waitUntil("a client stores as much", func() bool {
		return f.writeZeros(f.objects.NewWriter(t.Context(), f.bucket, "object", object.WriteOptions{}), 21<<20) == nil
	})

	f.waitUntil("both stores see that they are full", func() bool {
		return east.CheckTaskSpace() != nil && west.CheckTaskSpace() != nil
	})
	_, results := f.runToEnd(f.newSpec(mapPhase(storedOutput), reducePhase("cat", 1)), api.JobFailed)
	require.Equal(t, api.OutOfSpace, results[0].Error.Code)
	require.Equal(t, "000\n", f.runJob(f.newSpec(mapPhase("cat"), reducePhase("cat", 1))), "an inline output needs no space")
}

func TestRunningJobTakesTheSpaceThatAnEndedOneLeaves(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClusterWithCapacity(t, 64<<20))
	f.putNumbers(1)
	f.runToEnd(f.newSpec(mapPhase("head -c 8M /dev/zero"), reducePhase("wc -c", 1)), api.JobSucceeded)
	f.putObjects(map[string]string{"object": strings.Repeat("a", 26<<20)})
	require.Equal(t, fmt.Sprintln(24<<20), f.runJob(f.newSpec(mapPhase("head -c 24M /dev/zero"), reducePhase("wc -c", 1))))
}
