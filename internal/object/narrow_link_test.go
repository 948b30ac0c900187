package object_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestWritesBeyondLinkRateAreRefusedAsOverload(t *testing.T) {
	f := newStagingFixture(t)
	content := strings.Repeat("x", 500_000)
	writeBurst := func(count int) error {
		var writes errgroup.Group
		for index := range count {
			writes.Go(func() error { return f.putObject(t.Context(), fmt.Sprint("key-", index), content, nil) })
		}
		return writes.Wait()
	}
	f.Links.SetBandwidth(2_000_000)
	// The first burst takes over 2 s, and the second would take 25 s. A busy machine may fail the first one too.
	_ = writeBurst(8)
	err := writeBurst(100)
	require.ErrorIs(t, err, object.ErrCongested)
	require.Equal(t, rpc.Overloaded, rpc.GetCode(err))
	require.NoError(t, writeBurst(1))
}

// The uploads offer 13 times the rate of the link, so a chunk outlasts the timeouts of a silent connection and of a silent node.
func TestUploadsBeyondLinkRateAreRefusedBeforeTheyBegin(t *testing.T) {
	f := newStagingFixture(t)
	content := strings.Repeat("x", blob.MaxSmallSize+1)
	f.Links.SetBandwidth(256 << 10)
	outcomes, pendingCount := make(chan error, 1000), 0
	var firstErr error
	for firstErr == nil {
		key := fmt.Sprint("key-", rand.Uint64())
		go func() { outcomes <- f.putObject(t.Context(), key, content, nil) }()
		select {
		case firstErr = <-outcomes:
		case <-time.After(300 * time.Millisecond):
			pendingCount++
		}
	}
	f.Links.SetBandwidth(0)
	require.ErrorIs(t, firstErr, blob.ErrBacklog)
	require.Equal(t, rpc.Overloaded, rpc.GetCode(firstErr))
	for range pendingCount {
		if err := <-outcomes; err != nil {
			require.ErrorIs(t, err, blob.ErrBacklog)
		}
	}
}
