package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/checksum"
)

func TestRefusalLastsForItsIncarnation(t *testing.T) {
	store, err := OpenStore(Config{FS: vfs.NewMem(), Directory: "store"})
	require.NoError(t, err)
	defer store.Close()
	table, stored, late := newRefusalTable(2), makeKey(makeID(1)), makeKey(makeID(2))
	require.NoError(t, store.Put(makeID(1), nil, checksum.Compute(nil), nil))
	first := table.getAcknowledgement(stored)
	require.NotZero(t, first)

	require.False(t, table.refuseIfAbsent(store, stored, first), "the copy is stored")
	require.False(t, table.refuseIfAbsent(store, late, first+2), "another incarnation may have acknowledged the copy")
	require.True(t, table.refuseIfAbsent(store, late, first))
	require.Zero(t, table.getAcknowledgement(late))

	require.True(t, table.refuseIfAbsent(store, makeKey(makeID(3)), first))
	require.Empty(t, table.refused, "the table has reached its bound")
	require.NotEqual(t, first, table.getAcknowledgement(late))
}
