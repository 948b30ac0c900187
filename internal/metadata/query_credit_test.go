package metadata

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func newScanCopiesQuery(isReconciliation bool) *metadatapb.Query {
	return &metadatapb.Query{IsReconciliation: isReconciliation, Operation: &metadatapb.Query_ScanCopies{ScanCopies: uint32(firstNode)}}
}

func TestFirstPageOfMaintenanceTakesCredit(t *testing.T) {
	copies := &metadatapb.CopyList{Copies: make([]*blobpb.Copy, 10)}
	for name, query := range map[string]*metadatapb.Query{
		"reconciliation": newScanCopiesQuery(true),
		"evacuation":     newScanCopiesQuery(false),
		"orphan sweep":   {Operation: &metadatapb.Query_ClassifyCopies{ClassifyCopies: copies}},
		"garbage":        newGarbageQuery([]rpc.NodeID{firstNode}),
		"audit":          newTableQuery(metadatapb.Table_TABLE_BLOBS),
		"writers":        newTableQuery(metadatapb.Table_TABLE_WRITERS),
		"uploads":        newTableQuery(metadatapb.Table_TABLE_UPLOADS),
	} {
		require.Equal(t, credit.Maintenance, classifyQuery(query).Class, name)
	}
	for name, query := range map[string]*metadatapb.Query{
		"quota":    newTableQuery(metadatapb.Table_TABLE_BUCKETS),
		"versions": newVersionQuery(testBucket, ListOptions{}, 0, false),
		"lookup":   {Operation: &metadatapb.Query_GetObjects{}},
		"inputs":   {Operation: &metadatapb.Query_ScanPin{}},
	} {
		require.False(t, classifyQuery(query).MayWait(), name)
	}
}

func TestReconciliationsShareABoundedPartOfABusyHost(t *testing.T) {
	checkReconciliationShare(t, 1, 0.05)
}

func TestReconciliationsDoNotFillAnIdleHost(t *testing.T) { checkReconciliationShare(t, 0, 0.1) }

// checkReconciliationShare lets 476 storage nodes each scan one page of a replica.
func checkReconciliationShare(t *testing.T, utilization, expectedShare float64) {
	const nodeCount, rowCount, coreCount, replicaCount = 476, 500, 4, 11
	synctest.Test(t, func(t *testing.T) {
		budget := credit.NewBudget(0)
		budget.SetReplicaCount(replicaCount)
		for range 10 {
			budget.RecordCPU(coreCount, utilization)
		}
		local := &replica{gate: budget.NewGate(), reconciliationGate: budget.NewReconciliationGate()}
		answer := &metadatapb.Answer{Blobs: make([]*metadatapb.BlobRecord, rowCount)}
		runScan := func(query *metadatapb.Query) error {
			held, err := local.acquireCredit(t.Context(), query)
			if err == nil {
				time.Sleep(rowCount * lookupRowDuration)
				held.recordRun(query, answer, 0)
				held.releaseWork(0)
			}
			return err
		}
		start := time.Now()
		var scans sync.WaitGroup
		var finishedCount atomic.Int64
		for range nodeCount {
			scans.Go(func() {
				for rpc.GetCode(runScan(newScanCopiesQuery(true))) == rpc.Overloaded {
				}
				finishedCount.Add(1)
			})
		}
		time.Sleep(2 * credit.MaxWait)
		require.Less(t, finishedCount.Load(), int64(nodeCount*expectedShare), "the scans have started without credit")
		repairStart := time.Now()
		require.NoError(t, runScan(newScanCopiesQuery(false)))
		require.Equal(t, rowCount*lookupRowDuration, time.Since(repairStart), "a repair has waited behind the reconciliations")
		scans.Wait()
		cpuShare := (nodeCount * rowCount * lookupRowDuration * replicaCount).Seconds() / time.Since(start).Seconds() / coreCount
		require.InDelta(t, expectedShare, cpuShare, 0.005)
	})
}

// The gates admit one scan in each credit.MaxWait, so the last scan waits for longer than pageTimeout.
func TestReconciliationOutlastsRefusals(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	for _, node := range f.ListNodes(clusterpb.Role_ROLE_METADATA) {
		server, _ := f.servers.Load(node.Name)
		local, err := server.(*Server).getReplica(0)
		require.NoError(t, err)
		require.NoError(t, local.reconciliationGate.Acquire(f.ctx, credit.Work{Class: credit.Maintenance, Cost: 1 << 20}))
	}
	const pageTimeout = 2 * credit.MaxWait
	ignorePage := func([]*metadatapb.BlobRecord) error { return nil }
	f.runConcurrently(3, func(int) error { return f.east.ScanOwnCopies(f.ctx, 0, pageTimeout, ignorePage) })

	ctx, cancel := context.WithCancel(f.ctx)
	cancel()
	require.Error(t, f.east.ScanOwnCopies(ctx, 0, pageTimeout, ignorePage))
}

func TestIdleReplicaRunsOneReconciliationAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local := &replica{reconciliationGate: credit.NewBudget(0).NewReconciliationGate()}
		first, err := local.acquireCredit(t.Context(), newScanCopiesQuery(true))
		require.NoError(t, err)
		start := time.Now()
		time.AfterFunc(credit.MaxWait/2, func() { first.releaseWork(0) })
		_, err = local.acquireCredit(t.Context(), newScanCopiesQuery(true))
		require.NoError(t, err)
		require.Equal(t, credit.MaxWait/2, time.Since(start))
	})
}
