package object

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob"
)

func TestLargeTransferEndsOnlyDuringOutage(t *testing.T) {
	for _, areSitesReachable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := withTransferTimeout(new(RequestDeadline).Begin(t.Context()), blob.MaxSmallSize+1, func() bool { return areSitesReachable })
			defer cancel()
			time.Sleep(maxRequestWait)
			require.Equal(t, areSitesReachable, ctx.Err() == nil)
		})
	}
}
