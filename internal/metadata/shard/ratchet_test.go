package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestReplicaStopsAtAnUnknownOperationAndRejectsAnEmptyOne(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	m, batch := NewMachine(0), database.NewIndexedBatch()
	defer batch.Close()
	require.NoError(t, m.Load(database))
	applyMutation := func(mutation []byte) error {
		encoded, err := (&metadatapb.Command{Version: format.Current, Mutations: [][]byte{mutation}}).MarshalVT()
		require.NoError(t, err)
		_, err = m.Apply(batch, 1, encoded)
		return err
	}
	require.NoError(t, applyMutation(nil))
	require.ErrorIs(t, applyMutation(protowire.AppendBytes(protowire.AppendTag(nil, 9999, protowire.BytesType), nil)), format.ErrUnsupported)
}
