package maintenance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

const testRate = 1 << 20

// measureTransfers returns the time until transfers of sizes, which all end with err, have started.
func measureTransfers(t *testing.T, pool *transferPool, err error, sizes ...int64) time.Duration {
	start := time.Now()
	for _, size := range sizes {
		require.NoError(t, pool.startTransfer(t.Context(), size, func(context.Context) error { return err }))
	}
	_ = pool.waitForTransfers()
	return time.Since(start)
}

func TestLargeCopyDelaysOnlyLargeOnesAndAllKeepTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTransferPool(&pacer{}, fixRate(testRate))
		smallDuration := measureTransfers(t, pool, nil, 1000*testRate, testRate, testRate, testRate, testRate)
		require.InEpsilon(t, 6*time.Second, smallDuration, 0.05)
		require.InEpsilon(t, 1004*time.Second, smallDuration+measureTransfers(t, pool, nil, 1000*testRate), 0.001)
	})
}

func TestCopyWithoutSourceOrTargetCostsNoBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, code := range []rpc.Code{rpc.Absent, rpc.NoSpace, rpc.SiteUnreachable} {
			pool := newTransferPool(&pacer{}, fixRate(testRate))
			require.Less(t, measureTransfers(t, pool, rpc.Errorf(code, "failure"), 1000*testRate, 1000*testRate), time.Second)
		}
	})
}
