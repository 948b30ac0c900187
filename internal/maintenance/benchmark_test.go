package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
)

// BenchmarkDrainGarbage drains the queue of one shard, which holds both copies of b.N deleted objects.
func BenchmarkDrainGarbage(b *testing.B) {
	f := newFixture(b, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 3, RoundTrip: 20 * time.Millisecond}, maintenance.Config{Disabled: true})
	var writes errgroup.Group
	writes.SetLimit(2048)
	for index := range b.N {
		writes.Go(func() error {
			writer := f.objects.NewWriter(f.ctx, f.bucket, fmt.Sprint(index), object.WriteOptions{SizeHint: 4})
			defer writer.Close()
			if _, err := writer.Write([]byte("data")); err != nil {
				return err
			}
			_, err := writer.CommitObject(nil, nil)
			return err
		})
	}
	require.NoError(b, writes.Wait())
	require.NoError(b, f.objects.Metadata.DeletePrefix(f.ctx, f.bucket.Id, ""))
	b.ResetTimer()
	_, err := maintenance.DrainGarbage(f.ctx, f.objects, 0)
	b.StopTimer()
	require.NoError(b, err)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "objects/s")
}
