package maintenance

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/wait"
)

func TestScrubVerifiesEachCopyWithinItsInterval(t *testing.T) {
	const interval, shardCount, copyCount = 16 * time.Second, 4, 32
	// A run ends before a whole pass, or lasts for several.
	for _, runDuration := range []time.Duration{interval / 4, 4 * interval} {
		synctest.Test(t, func(t *testing.T) {
			verificationTimes, longestGap := map[int64]time.Time{}, time.Duration(0)
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
					if previous, found := verificationTimes[operation.Offset]; found {
						longestGap = max(longestGap, time.Since(previous))
					}
					verificationTimes[operation.Offset] = time.Now()
				}
				return nil
			}))
			store, err := blob.OpenStore(blob.Config{FS: disk, Directory: "/blobs"})
			require.NoError(t, err)
			defer store.Close()
			data := make([]byte, 512<<10)
			for sequence := range uint64(copyCount) {
				require.NoError(t, store.Put(&blobpb.WriteID{Shard: uint32(sequence % shardCount), Writer: 1, Sequence: sequence}, data, checksum.Compute(data), nil))
			}
			time.Sleep(2 * time.Second) // The store reads the segment once for its parity.
			synctest.Wait()
			clear(verificationTimes)
			for range 4 * interval / runDuration {
				// With scrubStartTime set, the first pass is paced, as that of a large store is.
				w := &storageWorker{Service: &Service{config: Config{ScrubInterval: interval, FS: disk, Directory: "/"}, logger: slog.Default()}, store: store, scrubStartTime: time.Now().Add(-interval)}
				ctx, cancel := context.WithTimeout(t.Context(), runDuration)
				for ; ctx.Err() == nil; wait.Pause(ctx, time.Second) {
					_ = w.scrubIfDue(ctx, shardCount) // The end of a run is an error.
				}
				cancel()
			}
			require.Len(t, verificationTimes, copyCount)
			for _, last := range verificationTimes {
				longestGap = max(longestGap, time.Since(last))
			}
			require.LessOrEqual(t, longestGap, interval)
		})
	}
}

// The disk needs 20 s for one read of each copy.
func TestPromptScrubLeavesTheDiskToUsers(t *testing.T) {
	const copyCount, readDuration = 2000, 10 * time.Millisecond
	speed := scrubSpeed{timeShare: computePromptScrubShare(4, 1)}
	synctest.Test(t, func(t *testing.T) {
		var reads pacer
		start := time.Now()
		for range copyCount {
			require.NoError(t, reads.waitAtVariableRate(t.Context(), 1<<20, speed.computeMinRate))
			time.Sleep(readDuration)
			speed.recordRead(1<<20, readDuration)
		}
		require.InEpsilon(t, promptScrubShare, float64(copyCount*readDuration)/float64(time.Since(start)), 0.05)
	})
}

func TestNodesOfOneCoreDivideThePromptScrub(t *testing.T) {
	require.InEpsilon(t, promptScrubShare, computePromptScrubShare(1, 0), 1e-9)
	require.InEpsilon(t, promptScrubShare, computePromptScrubShare(32, 20), 1e-9)
	require.InEpsilon(t, promptScrubShare/10, computePromptScrubShare(2, 20), 1e-9)
}
