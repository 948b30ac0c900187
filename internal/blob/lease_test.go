package blob

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type releaseFlag struct{ atomic.Bool }

func (f *releaseFlag) release() { f.Store(true) }

func TestLeaseExpiresAfterItsTimeoutInSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newLeaseTable[*releaseFlag](10 * time.Second)
		isReleased, err := table.acquire(1, func() *releaseFlag { return &releaseFlag{} })
		require.NoError(t, err)
		// After a pause of any length, the timer fires once.
		table.leases[1].timer.Reset(0)
		synctest.Wait()
		require.True(t, table.renew(1, nil))
		time.Sleep(10*time.Second - time.Millisecond)
		require.False(t, isReleased.Load())
		time.Sleep(2 * time.Millisecond)
		require.True(t, isReleased.Load())
	})
}
