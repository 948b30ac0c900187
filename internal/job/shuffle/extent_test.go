package shuffle

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestReadAheadEndsAtTheReservedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := int64(2*maxBatchSize + outputBufferSize)
		sink := &extentSink{ctx: job.WithMemoryReserver(t.Context(), func(size int64, _ bool) error {
			if size > limit {
				return rpc.Errorf(rpc.Overloaded, "no memory")
			}
			return nil
		})}
		var batches [4]*extentBatch
		for index := range batches {
			batches[index] = &extentBatch{size: maxBatchSize, written: make(chan struct{})}
		}
		require.NoError(t, sink.reserveMemory(batches[0]))
		require.NoError(t, sink.reserveMemory(batches[1]))
		outcomes := make(chan error, 1)
		go func() { outcomes <- sink.reserveMemory(batches[2]) }()
		synctest.Wait()
		require.Empty(t, outcomes, "the third batch waits for the first")
		close(batches[0].written)
		require.NoError(t, <-outcomes)

		close(batches[1].written)
		close(batches[2].written)
		limit = 0
		require.Equal(t, rpc.Overloaded, rpc.GetCode(sink.reserveMemory(batches[3])))
	})
}
