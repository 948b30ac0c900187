package metadata

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	benchmarkShardCount = 16
	benchmarkRoundTrip  = 20 * time.Millisecond
)

// putRecord commits a record in the way that a gateway does whose copies arrive in time.
func putRecord(ctx context.Context, client *Client, key string, staged bool) error {
	ticket, object := openObject(client, key, 1)
	defer ticket.Close()
	if !staged {
		return client.PutObject(ctx, ticket, testBucket, object, nil)
	}
	put, err := client.StagePut(context.Background(), ticket, testBucket, object, []uint64{1, 1})
	if err == nil {
		err = put.Wait(ctx)
	}
	if err != nil {
		return client.PutObject(ctx, ticket, testBucket, object, nil) // An overwrite is not staged.
	}
	put.Finalize()
	return nil
}

// BenchmarkReads runs without delay between sites, so that it shows the work and not the quorum.
func BenchmarkReads(b *testing.B) {
	f := newFixture(b, benchmarkShardCount, 0)
	const objectCount = 200_000
	var keys []string
	for number := range objectCount {
		keys = append(keys, fmt.Sprintf("runs/%04d/sample-%08d.vcf", number%2000, number))
	}
	f.putObjects(keys, 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: "snapshot", Selectors: selectPrefix("runs/")})
	require.NoError(b, err)
	for name, delimiter := range map[string]string{"list-1000-keys": "", "list-1000-prefixes": "/"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				listing, err := f.east.ListObjects(b.Context(), testBucket, ListOptions{Prefix: "runs/", Delimiter: delimiter, Limit: 1000})
				require.NoError(b, err)
				require.Equal(b, 1000, len(listing.Objects)+len(listing.CommonPrefixes))
			}
		})
	}
	b.Run("scan-snapshot-shard", func(b *testing.B) {
		rowCount := 0
		for b.Loop() {
			require.NoError(b, f.east.ScanSnapshot(b.Context(), snapshot, 0, nil, func(page SnapshotPage) error {
				rowCount += len(page.Objects)
				return nil
			}))
		}
		b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "rows/s")
	})
}

// BenchmarkWritesBesideSnapshots writes 1,000 objects a second, open loop, into a directory that submits pin.
func BenchmarkWritesBesideSnapshots(b *testing.B) {
	for _, variant := range []struct {
		submitsPerSecond int
		staged           bool
	}{{0, false}, {0, true}, {10, false}, {10, true}, {50, false}, {50, true}} {
		submitsPerSecond := variant.submitsPerSecond
		b.Run(fmt.Sprint(submitsPerSecond, "-submits-per-second-staged-", variant.staged), func(b *testing.B) {
			f := newFixture(b, benchmarkShardCount, benchmarkRoundTrip)
			// Leaders move to their preferred nodes after the first election.
			time.Sleep(2 * time.Second)
			var mutex sync.Mutex
			var requests sync.WaitGroup
			latencies := map[string][]time.Duration{}
			startRequest := func(name string, scheduled time.Time, request func() error) {
				requests.Go(func() {
					if err := request(); err != nil {
						b.Error(err)
					}
					mutex.Lock()
					defer mutex.Unlock()
					latencies[name] = append(latencies[name], time.Since(scheduled))
				})
			}
			start := time.Now()
			for number := range b.N {
				scheduled := start.Add(time.Duration(number) * time.Millisecond)
				time.Sleep(time.Until(scheduled))
				startRequest("write", scheduled, func() error {
					return putRecord(f.ctx, f.getClient(number), fmt.Sprint("hot/", number), variant.staged)
				})
				if submitsPerSecond > 0 && number%(1000/submitsPerSecond) == 0 {
					startRequest("pin", scheduled, func() error {
						_, err := f.getClient(number*submitsPerSecond/1000).PinSnapshot(f.ctx, SnapshotRequest{ID: fmt.Sprint(number), Selectors: selectPrefix("hot/")})
						return err
					})
				}
			}
			requests.Wait()
			for name, samples := range latencies {
				slices.Sort(samples)
				for _, percentile := range []int{50, 99} {
					b.ReportMetric(samples[len(samples)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
				}
			}
		})
	}
}
