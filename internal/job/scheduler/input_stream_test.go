package scheduler

import (
	"crypto/md5"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// A successor may take either path, so both must give the same shards and ordinals.
func TestEncodedTasksEqualDecodedOnes(t *testing.T) {
	f := newQueueFixture(t, 0)
	records, bucket := f.objects.Metadata, f.objects.Member.GetMap().GetBucket("runs")
	reference := metadatapb.NewBucketRef(bucket)
	putInput := func(key string, number int) {
		ticket, digest := records.OpenTicket(records.ComputeShard(bucket.Id, key)), md5.Sum([]byte(key))
		defer ticket.Close()
		stored := &blobpb.Blob{Id: ticket.ID, Size: int64(number) << 20, Checksum: uint64(number)}
		for node := range number % 3 {
			stored.Copies = append(stored.Copies, &blobpb.Copy{Node: uint32(number + node), Id: ticket.ID})
		}
		require.NoError(t, records.PutObject(t.Context(), ticket, reference, &metadatapb.Object{Key: key, Blob: stored, Md5: digest[:]}, nil))
	}
	for number := range 30 {
		putInput(fmt.Sprint("in/", number), number)
	}
	putInput("long/"+strings.Repeat("k", metadata.MaxKeyBytes-10), 0)

	for name, test := range map[string]struct {
		prefix, namedKey string
		laterStage       *jobpb.Stage
		isEncoded        bool
	}{
		"map":           {prefix: "in/", isEncoded: true},
		"reduce":        {laterStage: &jobpb.Stage{ReducerCount: 1}, isEncoded: true},
		"groups":        {prefix: "in/", laterStage: &jobpb.Stage{ReducerCount: 1, GroupKeyPattern: "in/(1).*"}},
		"long key":      {},
		"missing input": {prefix: "in/", namedKey: "missing"},
	} {
		request := metadata.SnapshotRequest{ID: name, Selectors: []*metadatapb.Selector{{Bucket: reference, Prefix: test.prefix, Position: 2}}}
		if test.namedKey != "" {
			request.Keys = []*metadatapb.NamedKey{{Bucket: reference, Key: test.namedKey}}
		}
		snapshot, err := records.PinSnapshot(t.Context(), request)
		require.NoError(t, err)
		plan := &jobpb.Plan{
			Id: "job", Stages: []*jobpb.Stage{{}}, Buckets: []*clusterpb.Bucket{bucket}, OutputBucket: bucket, OutputPrefix: "out/", OutputSuffix: ".txt",
			SnapshotId: snapshot.ID, SnapshotIndexes: snapshot.Indexes,
		}
		if test.laterStage != nil {
			plan.Stages = append(plan.Stages, test.laterStage)
		}
		var expected, actual []*task
		var expectedKeys, actualKeys [][]byte
		collectDecoded := func(listed *[]*task, rowKeys *[][]byte) func([]*jobpb.Task) (bool, error) {
			return func(tasks []*jobpb.Task) (bool, error) {
				for _, decoded := range tasks {
					*listed, *rowKeys = append(*listed, newTask(newTaskSpec(decoded))), append(*rowKeys, jobplan.GetRowKey(plan, decoded))
				}
				return true, nil
			}
		}
		encodedCount := 0
		for shard := range snapshot.Indexes {
			_, err = jobplan.NewInputScan(records, plan, shard).ScanPages(t.Context(), collectDecoded(&expected, &expectedKeys))
			require.NoError(t, err)
			_, err = jobplan.NewInputScan(records, plan, shard).ScanEncodedPages(t.Context(), func(tasks []jobplan.EncodedTask) (bool, error) {
				for index := range tasks {
					actualKeys = append(actualKeys, tasks[index].GetRowKey(plan))
				}
				actual, encodedCount = appendEncodedTasks(actual, tasks), encodedCount+len(tasks)
				return true, nil
			}, collectDecoded(&actual, &actualKeys))
			require.NoError(t, err)
		}
		require.Equal(t, test.isEncoded, encodedCount == len(expected), name)
		require.Equal(t, expectedKeys, actualKeys, name)
		for index := range expected {
			var expectedTask, actualTask jobpb.Task
			require.NoError(t, expectedTask.UnmarshalVT(expected[index].payload))
			require.NoError(t, actualTask.UnmarshalVT(actual[index].payload))
			require.True(t, proto.Equal(&expectedTask, &actualTask), "%s: expected %v, got %v", name, &expectedTask, &actualTask)
			expected[index].payload, actual[index].payload = nil, nil
			require.Equal(t, expected[index].taskSpec, actual[index].taskSpec, name)
		}
	}
}

func TestChunkIsChargedUntilItsLastTaskFinishes(t *testing.T) {
	tasks := appendEncodedTasks(nil, make([]jobplan.EncodedTask, maxChunkTaskCount+1))
	taskSize := tasks[0].estimateSize()
	for _, finished := range tasks[1:maxChunkTaskCount] {
		require.Zero(t, finished.releaseMemory())
	}
	require.Equal(t, taskSize, tasks[maxChunkTaskCount].releaseMemory())
	require.Equal(t, maxChunkTaskCount*taskSize, tasks[0].releaseMemory())
}
