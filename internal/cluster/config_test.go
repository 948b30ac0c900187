package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func buildMetadataNodes(sites ...string) []MetadataNode {
	var nodes []MetadataNode
	for index, site := range sites {
		nodes = append(nodes, MetadataNode{Name: fmt.Sprintf("metadata-%d", index), Site: site, Address: fmt.Sprintf("127.0.0.1:%d", 7000+index)})
	}
	return nodes
}

func newTestConfig(t testing.TB) *Config {
	config, err := NewConfig(buildMetadataNodes("east", "east", "west", "west", "witness"), "witness", 4)
	require.NoError(t, err)
	return config
}

// findCollidingNames returns two names with the same node ID.
func findCollidingNames() (string, string) {
	names := map[rpc.NodeID]string{}
	for index := 0; ; index++ {
		name := fmt.Sprintf("node-%d", index)
		id := rpc.ComputeNodeID(name)
		if other, exists := names[id]; exists {
			return other, name
		}
		names[id] = name
	}
}

func TestConfigFiles(t *testing.T) {
	expected, directory := newTestConfig(t), t.TempDir()
	require.NoError(t, expected.Write(directory))
	require.ErrorIs(t, newTestConfig(t).Write(directory), os.ErrExist)
	path := filepath.Join(directory, ConfigFileName)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(original), expected.Administrator.SecretKey)
	loadText := func(text string) (*Config, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return LoadConfig(directory)
	}

	_, err = loadText("shard_cuont = 3\n" + string(original))
	require.ErrorContains(t, err, `cluster.toml:1: unknown key "shard_cuont"`)
	_, err = loadText("\nformat = \n")
	require.ErrorContains(t, err, "cluster.toml:2:")
	_, err = loadText(strings.Replace(string(original), "format = 1", "format = 2", 1))
	require.ErrorContains(t, err, "format is 2")

	loaded, err := loadText("\ufeff\r\n" + strings.ReplaceAll(string(original), "\n", "\r\n\r\n"))
	require.NoError(t, err)
	require.Equal(t, expected, loaded)

	require.NoError(t, os.Remove(filepath.Join(directory, AdministratorFileName)))
	loaded, err = LoadConfig(directory)
	require.NoError(t, err)
	require.Nil(t, loaded.Administrator)
}

func TestNewConfigNamesTheInvalidValue(t *testing.T) {
	first, second := findCollidingNames()
	for message, modify := range map[string]func([]MetadataNode) []MetadataNode{
		`site "west" has 1 metadata nodes`:    func(nodes []MetadataNode) []MetadataNode { return slices.Delete(nodes, 2, 3) },
		`site "witness" has 0 metadata nodes`: func(nodes []MetadataNode) []MetadataNode { return nodes[:4] },
		"expected two distinct sites":         func(nodes []MetadataNode) []MetadataNode { nodes[4].Site = "north"; return nodes },
		"have the same node ID":               func(nodes []MetadataNode) []MetadataNode { nodes[0].Name, nodes[1].Name = first, second; return nodes },
		"have the same address":               func(nodes []MetadataNode) []MetadataNode { nodes[0].Address = nodes[1].Address; return nodes },
		`advertises "0.0.0.0:1"`:              func(nodes []MetadataNode) []MetadataNode { nodes[0].Address = "0.0.0.0:1"; return nodes },
		`advertises "localhost"`:              func(nodes []MetadataNode) []MetadataNode { nodes[0].Address = "localhost"; return nodes },
		`node name "a b"`:                     func(nodes []MetadataNode) []MetadataNode { nodes[0].Name = "a b"; return nodes },
	} {
		_, err := NewConfig(modify(newTestConfig(t).MetadataNodes), "witness", 4)
		require.ErrorContains(t, err, message)
	}
	_, err := NewConfig(newTestConfig(t).MetadataNodes, "witness", 0)
	require.ErrorContains(t, err, "shard count is 0")
	err = newTestConfig(t).ValidateIdentity("metadata-0", "west", []clusterpb.Role{clusterpb.Role_ROLE_METADATA})
	require.Equal(t, rpc.Conflict, rpc.GetCode(err))
}

func TestInitialVotersAreSpreadEvenly(t *testing.T) {
	config, err := NewConfig(buildMetadataNodes("a", "a", "a", "b", "b", "b", "b", "b", "c", "c"), "c", 29)
	require.NoError(t, err)
	reordered := *config
	reordered.MetadataNodes = slices.Clone(config.MetadataNodes)
	slices.Reverse(reordered.MetadataNodes)
	clusterMap := new(Map).applyRows(0, config.buildTopologyRows())
	replicaCounts := map[rpc.NodeID]int{}
	for group := range GetShardGroup(config.ShardCount) {
		require.Equal(t, config.computeInitialVoters(group), reordered.computeInitialVoters(group))
		voters, siteCounts := clusterMap.GetInitialVoters(group), map[string]int{}
		for _, voter := range slices.Compact(slices.Sorted(slices.Values(voters))) {
			siteCounts[clusterMap.GetNode(voter).Site]++
			replicaCounts[voter]++
		}
		require.Equal(t, map[string]int{"a": 2, "b": 2, "c": 1}, siteCounts)
	}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
		require.Equal(t, map[string]int{"a": 20, "b": 12, "c": 15}[node.Site], replicaCounts[rpc.NodeID(node.Id)], node.Name)
	}
}
