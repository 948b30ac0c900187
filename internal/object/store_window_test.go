package object

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestStoreWindowFollowsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window storeWindow
		fillWindow := func() (count int) {
			for ; count < 100; count++ {
				if _, err := window.reserveBytes(t.Context(), minWindowBytes); err != nil {
					require.ErrorIs(t, err, ErrCongested)
					break
				}
			}
			window.releaseBytes(int64(count) * minWindowBytes)
			return count
		}
		require.Equal(t, 100, fillWindow())
		window.recordLatency(1, 40*minWindowBytes, 4*targetStoreLatency)
		require.Equal(t, 10, fillWindow())
		window.recordLatency(10*minWindowBytes, 10*minWindowBytes, 0)
		require.Equal(t, 20, fillWindow())
		window.recordLatency(1, 1, time.Hour)
		require.Equal(t, 1, fillWindow())

		_, err := window.reserveBytes(t.Context(), minWindowBytes)
		require.NoError(t, err)
		time.AfterFunc(maxWindowWait/2, func() { window.releaseBytes(minWindowBytes) })
		require.Equal(t, 1, fillWindow(), "a waiter takes the released bytes")
	})
}

func TestOnlyFirstHedgeOfSilentNodeIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{Blobs: blob.NewClient(nil)}
		newStore := func() *smallStore {
			return &smallStore{copySet: &copySet{service: service}, data: make([]byte, blob.MaxSmallSize), inFlight: []rpc.NodeID{1}}
		}
		hedgeCount := 0
		for store := newStore(); hedgeCount < 100 && store.admitHedge(minHedgeDelay); {
			hedgeCount++
		}
		require.Equal(t, 7, hedgeCount, "the budget holds six hedges of 1 MiB")
		require.True(t, newStore().admitHedge(minHedgeDelay))
		service.storeWindow.recordLatency(1, 1, 2*targetStoreLatency)
		require.False(t, newStore().admitHedge(minHedgeDelay))
		time.Sleep(congestionDuration)
		require.True(t, newStore().admitHedge(minHedgeDelay))
	})
}
