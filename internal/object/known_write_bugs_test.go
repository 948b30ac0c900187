package object_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugUndecidableWriteBlocksListings(t *testing.T) {
	f := newStagingFixture(t)
	f.KillNode(eastStore)
	f.KillNode(westStore)
	f.abandonWrite("key", "new").ticket.Close()
	f.StartNode(eastStore)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := f.east.ListObjects(ctx, f.bucket, metadata.ListOptions{Limit: 10})
	testenv.ExpectBug(t, "K26", err)
}

func TestKnownBugTwoCopiesOnTwoNodesStopWrites(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.east.Member.SetCopiesPerSite(t.Context(), f.bucket.Id, 2))
	require.NoError(t, f.putObject(t.Context(), "before", "data", nil))
	stoppedID := f.GetNode(eastStore).Objects.Member.GetTransport().Self().ID
	f.KillNode(eastStore)
	require.Eventually(t, func() bool { return !f.east.Member.IsStoreLive(stoppedID) }, time.Minute, 10*time.Millisecond)
	err := f.putObject(t.Context(), "after", "data", nil)
	testenv.ExpectBug(t, "N69", err)
	require.ErrorIs(t, err, cluster.ErrTooFewStorageNodes)
}
