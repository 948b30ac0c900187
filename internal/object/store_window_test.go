package object

import (
	"sync"
	"sync/atomic"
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
		time.AfterFunc(maxOverloadWait/2, func() { window.releaseBytes(minWindowBytes) })
		require.Equal(t, 1, fillWindow(), "a waiter takes the released bytes")
	})
}

// modelPath carries modelWriteRate writes a second, one at a time, behind a window.
type modelPath struct {
	window       storeWindow
	link         chan struct{}
	refusalCount atomic.Int32
}

const modelWriteRate = 10

func newModelPath() *modelPath {
	return &modelPath{window: storeWindow{limitBytes: modelWriteRate * minWindowBytes}, link: make(chan struct{}, 1)}
}

func (p *modelPath) runWrite(t *testing.T) {
	backlogBytes, err := p.window.reserveBytes(t.Context(), minWindowBytes)
	if err != nil {
		p.refusalCount.Add(1)
		return
	}
	start := time.Now()
	p.link <- struct{}{}
	time.Sleep(time.Second / modelWriteRate)
	<-p.link
	p.window.recordLatency(minWindowBytes, backlogBytes, time.Since(start))
	p.window.releaseBytes(minWindowBytes)
}

func TestStoreWindowRefusesNoWriteOfFixedClients(t *testing.T) {
	for _, writeCount := range []int{1, 20} {
		synctest.Test(t, func(t *testing.T) {
			path := newModelPath()
			var clients sync.WaitGroup
			for range 7 * modelWriteRate {
				clients.Go(func() {
					for range writeCount {
						path.runWrite(t)
					}
				})
			}
			clients.Wait()
			require.Zero(t, path.refusalCount.Load())
		})
	}
}

func TestStoreWindowKeepsShortQueueDuringOverload(t *testing.T) {
	for _, loadPercent := range []int{120, 200, 800} {
		synctest.Test(t, func(t *testing.T) {
			path := newModelPath()
			var writes sync.WaitGroup
			rate := modelWriteRate * loadPercent / 100
			for range 20 * rate {
				writes.Go(func() { path.runWrite(t) })
				time.Sleep(time.Second / time.Duration(rate))
			}
			end := time.Now()
			writes.Wait()
			require.Positive(t, path.refusalCount.Load())
			require.Less(t, time.Since(end), 3*time.Second, "the time to drain a load of %d%%", loadPercent)
		})
	}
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
