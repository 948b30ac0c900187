package metadata

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func newResultQuery(jobID string, cursor []byte) *metadatapb.Query {
	return &metadatapb.Query{Cursor: cursor, Operation: &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: jobID}}}
}

func TestScansOfOneJobNeitherFillAHostNorDelayOthers(t *testing.T) {
	const reducerCount, pageDuration = 1024, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		limiter := newScanLimiter(1)
		var reducers sync.WaitGroup
		var runningCount, excessCount, refusedCount atomic.Int64
		for range reducerCount {
			reducers.Go(func() {
				err := limiter.runInSlot(t.Context(), newResultQuery("shuffle", nil), func() error {
					defer runningCount.Add(-1)
					if runningCount.Add(1) > minScanSlotCount {
						excessCount.Add(1)
					}
					time.Sleep(pageDuration)
					return nil
				})
				if rpc.GetCode(err) == rpc.Overloaded {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		measureWait := func(query *metadatapb.Query) time.Duration {
			start := time.Now()
			require.NoError(t, limiter.runInSlot(t.Context(), query, func() error { return nil }))
			return time.Since(start)
		}
		require.Zero(t, measureWait(&metadatapb.Query{Operation: &metadatapb.Query_GetJob{GetJob: "shuffle"}}))
		require.Zero(t, measureWait(&metadatapb.Query{Operation: &metadatapb.Query_CountResults{CountResults: "shuffle"}}))
		require.Zero(t, measureWait(newVersionQuery(testBucket, ListOptions{}, 0, false)))
		require.LessOrEqual(t, measureWait(newResultQuery("other", nil)), pageDuration)
		reducers.Wait()
		require.Zero(t, excessCount.Load())
		require.Positive(t, refusedCount.Load())
	})
}

func TestScanLeavesAReplicaWhoseScansHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, query := newScanLimiter(1), newResultQuery("job", []byte("cursor"))
		for range maxJobPageCount {
			_, err := limiter.acquireJobPage(t.Context(), query)
			require.NoError(t, err)
		}
		_, err := limiter.acquireJobPage(t.Context(), query)
		require.Equal(t, rpc.NotReady, rpc.GetCode(err))
		_, err = limiter.acquireJobPage(t.Context(), newResultQuery("other", []byte("cursor")))
		require.NoError(t, err)
	})
}

func TestFirstPageOfAJobIsChargedForItsExaminedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := credit.NewBudget(0)
		budget.RecordCPU(1, 1)
		local, first := &replica{gate: budget.NewGate()}, newResultQuery("job", nil)
		held, err := local.acquireCredit(t.Context(), first)
		require.NoError(t, err)
		held.recordRun(first, &metadatapb.Answer{}, 100*time.Millisecond)
		start := time.Now()
		_, err = local.acquireCredit(t.Context(), newResultQuery("job", []byte("cursor")))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond)
	})
}

// Each merged page of a sparse scan takes many pages of the shards, and any time.
func TestTimeoutOfAScanAppliesToEachPageOfAShard(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	f := newFixture(t, 1, 0)
	scan := func(ctx context.Context, visit func([]*metadatapb.TaskResult) error) error {
		time.Sleep(timeout)
		return f.east.ScanOutputs(ctx, "job", 0, 0, visit)
	}
	require.NoError(t, ScanWithTimeout(f.ctx, timeout, scan, nil))
	require.Error(t, ScanWithTimeout(f.ctx, 0, func(ctx context.Context, visit func([]*metadatapb.TaskResult) error) error {
		return f.east.ScanOutputs(ctx, "job", 0, 0, visit)
	}, nil))
}
