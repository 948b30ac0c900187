package shard

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	shuffleResultCount = 6000
	// shuffleBodySize gives the results the cost of several pages.
	shuffleBodySize = 3000
)

// writeShuffleResults commits batches that overlap within windows of windowSize tasks.
// Partition 0 of every result has lines, partition 1 of every thousandth, and partition 2 of none.
func writeShuffleResults(t *testing.T, windowSize int) *batchWriter {
	w, random, body := newBatchWriter(t), rand.New(rand.NewPCG(1, 0)), make([]byte, shuffleBodySize)
	for start := 0; start < shuffleResultCount; start += windowSize {
		for offsets := range slices.Chunk(random.Perm(windowSize), 20) {
			var results []*metadatapb.NewResult
			for _, offset := range slices.Sorted(slices.Values(offsets)) {
				result := newResult(start + offset)
				result.Body, result.Partitions = body, metadatapb.EncodePartitions([]int64{1, int64((start + offset) % 1000 / 999), 0}, nil)
				results = append(results, result)
			}
			require.Nil(t, w.sendMutation(encodeBatch(results...)))
		}
	}
	w.commitBatch()
	return w
}

// scanTasks returns the tasks of all pages of request, and the cost of each page.
func (w *batchWriter) scanTasks(request *metadatapb.ScanResults) (tasks []string, costs []time.Duration) {
	request.JobId = "job"
	query := &metadatapb.Query{Shard: testShard, Operation: &metadatapb.Query_ScanResults{ScanResults: request}}
	for len(costs) == 0 || len(query.Cursor) > 0 {
		w.unpackAll()
		answer, cost, err := w.machine.RunQuery(w.t.Context(), w.database, query)
		require.NoError(w.t, err)
		for _, result := range answer.Results {
			tasks = append(tasks, string(result.Task))
		}
		costs, query.Cursor = append(costs, cost), answer.Cursor
	}
	return tasks, costs
}

func formatTasks(first, step int) (tasks []string) {
	for number := first; number < shuffleResultCount; number += step {
		tasks = append(tasks, string(formatTask(number)))
	}
	return tasks
}

func TestSparseScanOfResultsEndsItsPagesByExaminedRows(t *testing.T) {
	for _, windowSize := range []int{20, 200, shuffleResultCount} {
		w := writeShuffleResults(t, windowSize)
		for partition, expected := range [][]string{formatTasks(0, 1), formatTasks(999, 1000), nil} {
			tasks, costs := w.scanTasks(&metadatapb.ScanResults{ReadPartition: new(uint32(partition))})
			require.Equal(t, expected, tasks, "window %d, partition %d", windowSize, partition)
			if partition == 0 {
				continue
			}
			require.Less(t, costs[0], 2*maxFirstResultPageCost)
			require.Less(t, slices.Max(costs), 2*maxPageCost)
			var totalCost time.Duration
			for _, cost := range costs {
				totalCost += cost
			}
			require.InEpsilon(t, int64(shuffleResultCount*shuffleBodySize*resultByteCost), int64(totalCost), 0.5, "skipped rows have a cost")
		}
	}
}

// It raises the active format version of the process, which no other test of the package reads.
func TestScanAfterATaskPagesTheEarlierRowsOnlyWithoutVersion4Replicas(t *testing.T) {
	const afterNumber = shuffleResultCount - 50
	w := writeShuffleResults(t, 200)
	if format.GetActive() < format.Version5 {
		request := &metadatapb.ScanResults{JobId: "job", AfterTask: formatTask(afterNumber)}
		for _, page := range w.runQuery(&metadatapb.Query{Limit: 10, Operation: &metadatapb.Query_ScanResults{ScanResults: request}}) {
			var cursor metadatapb.ResultCursor
			require.NoError(t, cursor.UnmarshalVT(page.Cursor))
			require.False(t, page.Cursor != nil && string(cursor.AfterTask) < string(request.AfterTask))
		}
	}
	format.Activate(format.Version5)
	tasks, costs := w.scanTasks(&metadatapb.ScanResults{AfterTask: formatTask(afterNumber)})
	require.Equal(t, formatTasks(afterNumber+1, 1), tasks)
	require.Less(t, slices.Max(costs), 2*maxPageCost)
}

// expiringContext ends after remainingCount calls of Err.
type expiringContext struct {
	context.Context
	remainingCount int
}

func (c *expiringContext) Err() error {
	if c.remainingCount--; c.remainingCount < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestScanStopsWhenItsCallerHasGone(t *testing.T) {
	w := writeShuffleResults(t, 20)
	for _, query := range []*metadatapb.Query{
		{Operation: &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: "job", ReadPartition: new(uint32(2))}}},
		{Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}},
	} {
		w.unpackAll()
		_, cost, err := w.machine.RunQuery(&expiringContext{t.Context(), 2}, w.database, query)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Less(t, cost, maxFirstResultPageCost/4)
	}
}
