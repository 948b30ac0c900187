package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestLeadersSpreadOverAllDataSiteHosts(t *testing.T) {
	for _, shardCount := range []uint32{4, 16, 64} {
		for hostsPerSite := 2; hostsPerSite <= 8; hostsPerSite++ {
			nodes := []MetadataNode{{Name: "witness-1", Site: "witness", Address: "witness-1.invalid:1"}}
			for index := range 2 * hostsPerSite {
				name := fmt.Sprint("host-", index)
				nodes = append(nodes, MetadataNode{Name: name, Site: []string{"east", "west"}[index%2], Address: name + ".invalid:1"})
			}
			config, err := NewConfig(nodes, "witness", shardCount)
			require.NoError(t, err)
			m, counts := new(Map).applyRows(0, config.buildTopologyRows()), map[rpc.NodeID]int{}
			for shard := range shardCount {
				leader := m.GetPreferredLeader(GetShardGroup(shard))
				require.Contains(t, m.GetReplicas(GetShardGroup(shard)), leader)
				require.NotEqual(t, "witness", m.GetNode(leader).Site)
				counts[leader]++
			}
			evenShare := (int(shardCount) + 2*hostsPerSite - 1) / (2 * hostsPerSite)
			require.Equal(t, evenShare, slices.Max(slices.Collect(maps.Values(counts))), "%d shards on %d hosts a site", shardCount, hostsPerSite)
		}
	}
}
