package maintenance

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

// A node that restarts with copies and without a mark never collects those copies as orphans.
func TestUnsavedMarksAreSavedAtAStop(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	fs := vfs.NewMem()
	file, _ := openMarkFile(fs, "/data")
	keeper := &markKeeper{Service: &Service{ctx: ctx}, marks: []*consensuspb.Mark{{Term: 2, Nonce: 1, Index: 7}}}
	keeper.runSaves(file)
	_, saved := openMarkFile(fs, "/data")
	require.Len(t, saved.Marks, 1)
	require.EqualValues(t, 7, saved.Marks[0].Index)
}
