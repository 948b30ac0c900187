package pki

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevokedNodeKeyIsRefused(t *testing.T) {
	directory, source := createCluster(t)
	control, err := OpenNodeSource(directory, Control, discardLogger)
	require.NoError(t, err)
	require.ErrorContains(t, RevokeNodeKeys(directory, nil), "has not been replaced")
	for range 2 {
		oldConfig := reloadConfig(source)
		require.NoError(t, RotateNodeKey(directory))
		newConfig := reloadConfig(source)
		require.NotEqual(t, oldConfig.Certificates[0].Leaf.RawSubjectPublicKeyInfo, newConfig.Certificates[0].Leaf.RawSubjectPublicKeyInfo)
		require.NoError(t, performHandshake(t, oldConfig, newConfig))

		require.NoError(t, RevokeNodeKeys(directory, nil))
		require.NoError(t, Renew(directory))
		for _, peer := range []*Source{source, control} {
			require.ErrorContains(t, performHandshake(t, oldConfig, reloadConfig(peer)), "is revoked")
			require.ErrorContains(t, performHandshake(t, peer.GetConfig(), oldConfig), "is revoked")
			require.NoError(t, performHandshake(t, newConfig, peer.GetConfig()))
			require.NoError(t, performHandshake(t, peer.GetConfig(), newConfig))
		}
	}
}

func TestRevocationOfOneNodeLeavesTheOthers(t *testing.T) {
	directory, _ := createCluster(t)
	openSource := func(node string) *Source {
		source, err := OpenStorageSource(directory, node, discardLogger)
		require.NoError(t, err)
		return source
	}
	const leakedNode = "a@east.1"
	leaked := openSource(leakedNode)
	sharedConfig := leaked.GetConfig()
	require.ErrorContains(t, RevokeNodeKeys(directory, []string{leakedNode}), "has no certificate")
	require.ErrorContains(t, IssueNodes(directory, []string{"../a"}), "does not match")
	require.NoError(t, IssueNodes(directory, []string{leakedNode, "b"}))
	other, leakedConfig := openSource("b"), reloadConfig(leaked)
	require.Equal(t, leakedNode, GetNodeName(leakedConfig.Certificates[0].Leaf))

	require.NoError(t, RotateNodeKey(directory))
	require.NoError(t, RevokeNodeKeys(directory, nil))
	require.ErrorContains(t, performHandshake(t, sharedConfig, reloadConfig(other)), "is revoked")
	require.NoError(t, performHandshake(t, leakedConfig, other.GetConfig()))

	otherKey := other.GetConfig().Certificates[0].Leaf.RawSubjectPublicKeyInfo
	require.NoError(t, RevokeNodeKeys(directory, []string{leakedNode}))
	require.NoError(t, Renew(directory))
	require.NoError(t, IssueNodes(directory, []string{leakedNode, "b"}))
	require.ErrorContains(t, performHandshake(t, leakedConfig, reloadConfig(other)), "is revoked")
	require.NoError(t, performHandshake(t, reloadConfig(leaked), other.GetConfig()))
	require.Equal(t, otherKey, other.GetConfig().Certificates[0].Leaf.RawSubjectPublicKeyInfo)
}

func TestNewClusterHasNoSharedKey(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, WriteCertificates(directory))
	require.ErrorContains(t, RotateNodeKey(directory), "has a shared key")
	require.ErrorContains(t, RevokeNodeKeys(directory, nil), "has a shared key")
	require.NoError(t, IssueNodes(directory, []string{"a"}))
	require.NoError(t, Renew(directory))
	require.NoFileExists(t, Node.GetKeyPath(directory))
	_, err := OpenStorageSource(directory, "a", discardLogger)
	require.NoError(t, err)
	_, err = OpenStorageSource(directory, "b", discardLogger)
	require.ErrorContains(t, err, "node-b.crt")
}
