package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/monitor/monitorpb"
)

func TestSumCountsEachMachineAndEntryOnce(t *testing.T) {
	storage := &clusterpb.Node{Roles: []clusterpb.Role{clusterpb.Role_ROLE_STORAGE}}
	metadata := &clusterpb.Node{Roles: []clusterpb.Role{clusterpb.Role_ROLE_METADATA}}
	newReport := func(machine string, applied uint64) *monitorpb.Counters {
		return &monitorpb.Counters{
			Process: map[string]int64{"cpu_us": 1}, MachineId: machine, Machine: map[string]int64{"machine_cpu_us": 10}, AppliedIndexes: map[uint32]uint64{1: applied},
		}
	}
	sum := sumCounters(
		[]*clusterpb.Node{storage, storage, storage, metadata, metadata},
		[]*monitorpb.Counters{newReport("a", 0), newReport("a", 0), newReport("b", 7), newReport("b", 5), nil})
	require.Equal(t, &api.Counters{NodeCount: 4, Counts: map[string]int64{
		"storage.cpu_us": 3, "metadata.cpu_us": 1, "storage.machine_cpu_us": 10, "shared.machine_cpu_us": 10, "log_entries": 7,
	}}, sum)
}
