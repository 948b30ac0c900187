package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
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

	require.Equal(t, blobpb.Presence_PRESENCE_ATTESTED, table.probeCopy(store, stored, first))
	require.Equal(t, blobpb.Presence_PRESENCE_DURABLE, table.probeCopy(store, late, first+2),
		"another incarnation may have acknowledged the copy")
	require.Equal(t, blobpb.Presence_PRESENCE_REFUSED, table.probeCopy(store, late, first))
	table.addProvisional(late)
	require.Zero(t, table.getAcknowledgement(late))

	ids := []*blobpb.WriteID{makeID(1)}
	require.Equal(t, blobpb.Presence_PRESENCE_REFUSED, table.probeCopy(store, makeKey(makeID(3)), first))
	require.Empty(t, table.isRefused, "the table has reached its bound")
	second := table.getAcknowledgement(late)
	require.NotEqual(t, first, second)

	table.addProvisional(stored)
	require.Equal(t, second, table.attestCopies(ids))
	require.Equal(t, blobpb.Presence_PRESENCE_ATTESTED, table.probeCopy(store, stored, second))
	table.addProvisional(stored)
	require.Equal(t, blobpb.Presence_PRESENCE_UNATTESTED, table.probeCopy(store, stored, second))
	require.Zero(t, table.attestCopies(ids), "the probe has refused the attestation")
}
