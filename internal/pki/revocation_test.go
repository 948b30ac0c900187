package pki

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevokedNodeKeyIsRefused(t *testing.T) {
	directory, source := createCluster(t)
	control, err := OpenNodeSource(directory, Control, discardLogger)
	require.NoError(t, err)
	require.ErrorContains(t, RevokeNodeKeys(directory), "has not been replaced")
	for range 2 {
		oldConfig := reloadConfig(source)
		require.NoError(t, RotateNodeKey(directory))
		newConfig := reloadConfig(source)
		require.NotEqual(t, oldConfig.Certificates[0].Leaf.RawSubjectPublicKeyInfo, newConfig.Certificates[0].Leaf.RawSubjectPublicKeyInfo)
		require.NoError(t, performHandshake(t, oldConfig, newConfig))

		require.NoError(t, RevokeNodeKeys(directory))
		require.NoError(t, Renew(directory))
		for _, peer := range []*Source{source, control} {
			require.ErrorContains(t, performHandshake(t, oldConfig, reloadConfig(peer)), "is revoked")
			require.ErrorContains(t, performHandshake(t, peer.GetConfig(), oldConfig), "is revoked")
			require.NoError(t, performHandshake(t, newConfig, peer.GetConfig()))
			require.NoError(t, performHandshake(t, peer.GetConfig(), newConfig))
		}
	}
}
