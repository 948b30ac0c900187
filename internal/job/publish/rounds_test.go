package publish

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyFullRoundsExceedTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRound, release, sizes := errors.New("the round failed"), make(chan struct{}), make(chan int, 10)
		combiner := newRoundCombiner(2, 1, func(_ context.Context, publications []*Publication) error {
			sizes <- countFiles(publications)
			<-release
			return errRound
		})
		var callers sync.WaitGroup
		joinRound := func(fileCount int) {
			callers.Go(func() {
				assert.ErrorIs(t, combiner.joinRound(t.Context(), []*Publication{{files: make([]*targetFile, fileCount)}}), errRound)
			})
			synctest.Wait()
		}
		joinRound(1)
		require.Equal(t, 1, <-sizes)
		joinRound(2)
		joinRound(3)
		require.Empty(t, sizes)
		time.Sleep(collectionDelay)
		require.Equal(t, 5, <-sizes)

		joinRound(4)
		time.Sleep(time.Minute)
		require.Empty(t, sizes, "both slots are taken")
		joinRound(fullRoundFilesPerShard - 4)
		require.Equal(t, fullRoundFilesPerShard, <-sizes)
		joinRound(6)
		close(release)
		callers.Wait()
		require.Equal(t, 6, <-sizes)
		require.Empty(t, combiner.slots)
	})
}
