package object

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLazyTimeoutEndsLikeContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, expiring := time.Now(), newLazyStepTimeout(t.Context())
		defer expiring.cancel()
		time.Sleep(time.Second)
		child, cancelChild := context.WithCancel(expiring)
		defer cancelChild()
		<-child.Done()
		require.Equal(t, RequestTimeout, time.Since(start))
		require.ErrorIs(t, expiring.Err(), context.DeadlineExceeded)

		cancelled := newLazyStepTimeout(t.Context())
		cancelled.cancel()
		require.ErrorIs(t, cancelled.Err(), context.Canceled)

		parent, cancelParent := context.WithCancel(new(RequestDeadline).Begin(t.Context()))
		orphan := newLazyStepTimeout(parent)
		defer orphan.cancel()
		require.NotNil(t, orphan.Value(requestDeadlineKey{}))
		cancelParent()
		require.ErrorIs(t, orphan.Err(), context.Canceled)
	})
}
