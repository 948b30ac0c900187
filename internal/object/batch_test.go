package object_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestIdleWriterDoesNotBatch(t *testing.T) {
	f := newStagingFixture(t)
	nodes, _ := f.east.AddToBatch(&blobpb.SmallCopy{})
	require.Nil(t, nodes)
}

func TestBatchedCopiesHaveTheirOwnOutcomesAndBytes(t *testing.T) {
	f := newStagingFixture(t)
	f.east.ForceBatching()
	var checks []func()
	data := make([]byte, 100)
	for index := range 40 {
		ticket := f.east.Metadata.OpenTicket(0)
		defer ticket.Close()
		data[0] = byte(index) // The batch must not alias data.
		small, expected := &blobpb.SmallCopy{Id: ticket.ID, Data: data, Checksum: checksum.Compute(data)}, rpc.OK
		if index%3 == 0 {
			small.Checksum, expected = small.Checksum+1, rpc.Corrupt
		}
		nodes, waitForOutcome := f.east.AddToBatch(small)
		require.Len(t, nodes, 2)
		checks = append(checks, func() { require.Equal(t, expected, rpc.GetCode(waitForOutcome()), "copy %d", index) })
	}
	for _, check := range checks {
		check()
		check()
	}
}

func TestBatchedWritesSurviveTheLossOfANode(t *testing.T) {
	f := newStagingFixture(t)
	f.east.ForceBatching()
	formatContent := func(index int) string { return strings.Repeat(fmt.Sprint(index), 400*index) }
	const writeCount = 100
	var writers sync.WaitGroup
	for index := range writeCount {
		if index == writeCount/2 {
			f.KillNode(westStore)
		}
		writers.Go(func() { assert.NoError(t, f.putObject(t.Context(), fmt.Sprint(index), formatContent(index), nil)) })
	}
	writers.Wait()
	for index := range writeCount {
		version := f.requireContent(f.west, fmt.Sprint(index), formatContent(index))
		require.Len(t, version.Blob.Copies, 2)
	}
}

func TestIdleWriterAvoidsAStalledNodeUnlessAllOfItsSiteAre(t *testing.T) {
	f := newStagingFixture(t)
	first, second := rpc.ComputeNodeID(westStore), rpc.ComputeNodeID("west-storage-2")
	// On a busy machine a node may miss its heartbeats.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for stalled, expected := range map[rpc.NodeID]rpc.NodeID{first: second, second: first} {
			for range 4 {
				assert.Contains(c, f.east.ChooseFirstNodes(f.bucket, stalled), expected)
			}
		}
		assert.Len(c, f.east.ChooseFirstNodes(f.bucket, first, second), 2)
	}, clustertest.Timeout, 100*time.Millisecond)
}
