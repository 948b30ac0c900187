package topology_test

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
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

func uploadKeyChunk(t *testing.T, administrator *topology.Administrator, key *clusterpb.AccessKey, number uint64, isLast bool) error {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	row, err := (&clusterpb.Row{Value: &clusterpb.Row_AccessKey{AccessKey: key}}).MarshalVT()
	require.NoError(t, err)
	var rows []byte
	for _, field := range []string{"rk" + key.Id, string(row)} {
		rows = append(binary.AppendUvarint(rows, uint64(len(field))), field...)
	}
	return administrator.WriteRestoreChunk(t.Context(), "1", 0, &api.RestoreChunk{Node: "east-metadata-1", Number: number, Data: encoder.EncodeAll(rows, nil), Last: isLast})
}

func newUnusableKey(id string) *clusterpb.AccessKey {
	return &clusterpb.AccessKey{Id: id, UserId: 1000, SealedSecret: make([]byte, 80)}
}

func TestRestoreChecksTheKeysOfAllChunks(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{ShardCount: 1})
	east, west := topology.NewAdministrator(c.GetGateway("east").Objects), topology.NewAdministrator(c.GetGateway("west").Objects)
	usable := &clusterpb.AccessKey{Id: "A", UserId: 1000, Secret: "secret"}
	require.NoError(t, uploadKeyChunk(t, east, usable, 0, false))
	for _, gateway := range []*topology.Administrator{east, east, west} {
		require.NoError(t, uploadKeyChunk(t, gateway, newUnusableKey("B"), 1, true))
	}
	require.NoError(t, uploadKeyChunk(t, east, newUnusableKey("A"), 0, false))
	for range 2 {
		require.ErrorContains(t, uploadKeyChunk(t, east, newUnusableKey("B"), 1, true), "secrets.key opens no access key")
	}
}

func TestKnownBugUploadThroughTwoGatewaysSkipsTheKeyCheck(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{ShardCount: 1})
	require.NoError(t, uploadKeyChunk(t, topology.NewAdministrator(c.GetGateway("east").Objects), newUnusableKey("A"), 0, false))
	var violation error
	if uploadKeyChunk(t, topology.NewAdministrator(c.GetGateway("west").Objects), newUnusableKey("B"), 1, true) == nil {
		violation = errors.New("a backup without a usable key was accepted")
	}
	testenv.ExpectBug(t, "N276", violation)
}
