package object_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/object"
)

func TestDeadlineOfAStreamedWriteIsRenewedFromItsFirstChunk(t *testing.T) {
	f, attempt := newStagingFixture(t), new(invocation.Attempt)
	ctx := attempt.Begin(httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil), time.Now())
	writer := f.east.NewWriter(ctx, f.bucket, "key", object.WriteOptions{SizeHint: -1})
	defer writer.Close()
	_, err := writer.Write(make([]byte, 2<<20))
	require.NoError(t, err)
	// Only a renewed deadline stays the same between two checks.
	require.Eventually(t, func() bool {
		first, _ := attempt.CheckClient()
		time.Sleep(time.Millisecond)
		second, _ := attempt.CheckClient()
		return first.Equal(second)
	}, clustertest.Timeout, time.Millisecond)
}
