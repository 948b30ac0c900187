package object_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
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
	ctx, cancel := context.WithCancel(t.Context())
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer cancel()
	refusals := make(chan error, 1)
	require.Eventually(t, func() bool {
		uploads.Go(func() {
			if err := f.putObject(ctx, fmt.Sprint("key-", rand.Uint64()), content, nil); errors.Is(err, blob.ErrBacklog) {
				select {
				case refusals <- err:
				default:
				}
			}
		})
		return len(refusals) > 0
	}, clustertest.Timeout, 300*time.Millisecond)
	require.Equal(t, rpc.Overloaded, rpc.GetCode(<-refusals))
	f.Links.SetBandwidth(0)
	require.Eventually(t, func() bool { return f.putObject(ctx, "key", content, nil) == nil }, clustertest.Timeout, 10*time.Millisecond)
}
