package object_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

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
