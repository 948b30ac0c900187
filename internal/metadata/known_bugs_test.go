package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugHiddenCountMissesAnOverwrittenKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	f.putObjects([]string{"in/.overwritten", "in/.unchanged", "in/visible"}, 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{
		ID: "snapshot", Selectors: []*metadatapb.Selector{{Bucket: testBucket, Prefix: "in/", Glob: "in/*", Rules: &metadatapb.MatchRules{}}},
	})
	require.NoError(t, err)
	f.putObject("in/.overwritten", 2)
	// The shard's cleanup removes the earlier version, which the snapshot does not pin.
	hiddenCount := int64(2)
	for deadline := time.Now().Add(clustertest.Timeout); hiddenCount == 2 && time.Now().Before(deadline); time.Sleep(cleanupCheckInterval) {
		hiddenCount = 0
		require.NoError(t, f.west.ScanSnapshot(f.ctx, snapshot, 0, nil, func(page SnapshotPage) error {
			hiddenCount += page.HiddenCount
			return nil
		}))
	}
	testenv.ExpectBugIf(t, "N357", hiddenCount == 1, "the scan counts 1 of 2 hidden keys")
}
