package object_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestRefusedDeletionCancelsAnUnfinishedOne(t *testing.T) {
	f := newStagingFixture(t)
	deleting, err := f.west.Member.BeginBucketDeletion(t.Context(), f.bucket.Id)
	require.NoError(t, err)
	require.NoError(t, f.putObject(t.Context(), "key", "data", nil))
	require.ErrorIs(t, f.east.DeleteBucket(t.Context(), f.bucket), object.ErrBucketNotEmpty)
	require.Equal(t, rpc.Conflict, rpc.GetCode(f.west.Member.FinishBucketDeletion(t.Context(), deleting.Id, deleting.Generation, 0)))
}

func TestPinnedVersionsOfADeletedBucketStayCharged(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.putObject(t.Context(), "key", "data", nil))
	_, err := f.east.Metadata.PinSnapshot(t.Context(), metadata.SnapshotRequest{ID: "snapshot", Selectors: []*metadatapb.Selector{{Bucket: f.ref}}})
	require.NoError(t, err)
	require.NoError(t, f.east.DeleteObject(t.Context(), f.bucket, "key", nil))
	require.NoError(t, f.east.DeleteBucket(t.Context(), f.bucket))
	byOwner, err := f.east.GetUsageByOwner(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, len("data"), byOwner[f.bucket.OwnerId].GetTotalBytes())
}

func TestWriteThatFitsIsNotRefusedPermanently(t *testing.T) {
	f := newStagingFixture(t)
	quota := &clusterpb.Quota{UserId: f.bucket.OwnerId, StorageBytes: new(int64(8))}
	require.NoError(t, f.east.Member.ChangeAccess(t.Context(), &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_SetQuota{SetQuota: quota}}))
	reservation, err := f.east.ReserveQuota(t.Context(), f.bucket.OwnerId, 4)
	require.NoError(t, err)
	require.NoError(t, f.putObject(t.Context(), "key", "data", nil))
	require.NoError(t, f.east.RefreshUsage(t.Context()))
	_, err = f.east.ReserveQuota(t.Context(), f.bucket.OwnerId, 4)
	require.True(t, rpc.IsTransient(err), "error: %v", err)
	_, err = f.east.ReserveQuota(t.Context(), f.bucket.OwnerId, 5)
	require.ErrorIs(t, err, object.ErrQuotaExceeded)
	f.east.ReleaseQuota(reservation)
	_, err = f.east.ReserveQuota(t.Context(), f.bucket.OwnerId, 4)
	require.NoError(t, err)
}

func TestUndecidedWriteCausesNoPermanentRefusal(t *testing.T) {
	f := newStagingFixture(t)
	f.KillNode(eastStore)
	f.KillNode(westStore)
	f.abandonWrite("key", "data").ticket.Close()
	quota := &clusterpb.Quota{UserId: f.bucket.OwnerId, StorageBytes: new(int64(8))}
	require.NoError(t, f.east.Member.ChangeAccess(t.Context(), &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_SetQuota{SetQuota: quota}}))
	_, err := f.east.ReserveQuota(t.Context(), f.bucket.OwnerId, 5)
	require.True(t, rpc.IsTransient(err), "error: %v", err)
	_, err = f.east.ReserveQuota(t.Context(), f.bucket.OwnerId, 9)
	require.ErrorIs(t, err, object.ErrQuotaExceeded)
	_, err = f.east.ReserveQuota(t.Context(), f.bucket.OwnerId, 4)
	require.NoError(t, err)
}

func TestRetryRecognizesADeletionThatAnotherRequestFinished(t *testing.T) {
	f := newStagingFixture(t)
	beginAttempt := func(invocationID, number string) context.Context {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
		request.Header.Set("Amz-Sdk-Invocation-Id", invocationID)
		request.Header.Set("Amz-Sdk-Request", "attempt="+number)
		return new(invocation.Attempt).Begin(request, time.Now())
	}
	isApplied := func(invocationID, number string) bool {
		isApplied, err := f.east.ConfirmEarlierChange(beginAttempt(invocationID, number))
		require.NoError(t, err)
		return isApplied
	}
	_, err := f.west.Member.BeginBucketDeletion(beginAttempt("first", "1"), f.bucket.Id)
	require.NoError(t, err)
	require.False(t, isApplied("first", "2"))
	require.NoError(t, f.east.DeleteBucket(t.Context(), f.bucket))
	successor, err := f.east.CreateBucket(t.Context(), f.bucket.Name, f.bucket.OwnerId)
	require.NoError(t, err)

	require.ErrorIs(t, f.east.DeleteBucket(beginAttempt("first", "3"), successor), object.ErrNoSuchBucket)
	require.True(t, isApplied("first", "3"))
	require.False(t, isApplied("second", "1"))
	require.NoError(t, f.east.DeleteBucket(beginAttempt("second", "2"), successor))
}

// A job's scheduler gives its tasks the quota less this estimate.
func TestUndecidedWriteDoesNotCountAgainstTaskOutputs(t *testing.T) {
	f := newStagingFixture(t)
	f.KillNode(eastStore)
	f.KillNode(westStore)
	f.abandonWrite("key", "data").ticket.Close()
	require.NoError(t, f.west.RefreshUsage(t.Context()))
	usedBytes, _ := f.west.EstimateUsedBytes(f.bucket.OwnerId)
	require.Zero(t, usedBytes)
}
