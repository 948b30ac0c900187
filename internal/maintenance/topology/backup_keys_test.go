package topology_test

import (
	"encoding/binary"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestRestoreRefusesABackupWhoseKeysCannotBeOpened(t *testing.T) {
	t.Parallel()
	administrator := topology.NewAdministrator(nodetest.New(t, nodetest.Options{ShardCount: 1}).GetGateway("east").Objects)
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	uploadKey := func(userID, recoveryVersion uint64) error {
		key := &clusterpb.AccessKey{Id: "OLD", UserId: userID, SealedSecret: make([]byte, 80)}
		row, err := (&clusterpb.Row{Value: &clusterpb.Row_AccessKey{AccessKey: key}}).MarshalVT()
		require.NoError(t, err)
		settings, err := (&clusterpb.Row{Value: &clusterpb.Row_Settings{Settings: &clusterpb.Settings{RecoveryVersion: recoveryVersion}}}).MarshalVT()
		require.NoError(t, err)
		var rows []byte
		for _, field := range []string{"f", "", "rkOLD", string(row), "rs", string(settings), "v", ""} {
			rows = append(binary.AppendUvarint(rows, uint64(len(field))), field...)
		}
		return administrator.WriteRestoreChunk(t.Context(), "1", 0, &api.RestoreChunk{Node: "east-metadata-1", Data: encoder.EncodeAll(rows, nil), Last: true})
	}
	const userWithoutLaterKey = 1000
	require.ErrorContains(t, uploadKey(userWithoutLaterKey, 0), "secrets.key opens no access key")
	require.NoError(t, uploadKey(cluster.AdministratorID, 0), "the gateway knows a later key of that user")
	require.ErrorContains(t, uploadKey(cluster.AdministratorID, 1), "secrets.key opens no access key", "a restore keeps no key of another epoch")
}
