package cluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestFormatVersionOnlyRisesAndAnUnknownOneIsRefused(t *testing.T) {
	r := newTestReplica(t)
	for _, step := range [][2]uint32{{0, format.Version1}, {format.Version2, format.Version2}, {0, format.Version2}} {
		r.expect(rpc.OK, &clusterpb.Command{FormatVersion: step[0]})
		r.reload()
		require.Equal(t, step[1], r.formatVersion)
	}
	future, err := (&clusterpb.Command{FormatVersion: format.Current + 1}).MarshalVT()
	require.NoError(t, err)
	unknownOperation := protowire.AppendBytes(protowire.AppendTag(nil, 9999, protowire.BytesType), nil)
	for _, command := range [][]byte{future, {0xff}, unknownOperation} {
		_, err = r.Apply(r.database.NewIndexedBatch(), 0, command)
		require.ErrorIs(t, err, format.ErrUnsupported)
	}
	require.NoError(t, r.database.Set([]byte(formatKey), []byte{format.Current + 1}, pebble.NoSync))
	require.ErrorIs(t, r.Load(r.database), format.ErrUnsupported)
}
