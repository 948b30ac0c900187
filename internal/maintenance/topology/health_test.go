package topology

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

func TestHealthCoversTheAbilityToRunJobs(t *testing.T) {
	for name, scenario := range map[string]struct {
		taskStates      []string
		lacksScheduler  bool
		expectedProblem string
	}{
		"one node is cordoned":   {taskStates: []string{api.TasksAccepted, api.TasksCordoned}},
		"tasks are disabled":     {taskStates: []string{"", ""}, lacksScheduler: true},
		"all nodes are cordoned": {taskStates: []string{api.TasksFinishing, api.TasksCordoned}, expectedProblem: "no node accepts tasks"},
		"one node lacks sandbox": {taskStates: []string{api.TasksAccepted, api.TasksNoSandbox}, expectedProblem: "no sandbox can be built"},
		"no scheduler":           {taskStates: []string{api.TasksAccepted}, lacksScheduler: true, expectedProblem: "no scheduler is live"},
	} {
		t.Run(name, func(t *testing.T) {
			status := &api.ClusterStatus{}
			for _, taskState := range scenario.taskStates {
				status.Nodes = append(status.Nodes, api.NodeStatus{State: api.StateActive, Live: true, TaskState: taskState})
			}
			if !scenario.lacksScheduler {
				status.Nodes[0].Roles = []string{"scheduler"}
			}
			evaluateHealth(status)
			require.Equal(t, scenario.expectedProblem == "", status.Health == api.HealthHealthy, status.Problems)
			require.Contains(t, strings.Join(status.Problems, "; "), scenario.expectedProblem)
		})
	}
}

func TestLateTicksAreRecentDuringTheirHoldDown(t *testing.T) {
	ended := &clusterpb.NodeStatus{HasLateTicks: true, LateTicksHaveEnded: true}
	require.Equal(t, api.SlowRecently, formatSlowCause(clusterpb.Slowness_SLOWNESS_LATE_TICKS, ended))
	require.Equal(t, "disk", formatSlowCause(clusterpb.Slowness_SLOWNESS_DISK, ended))
	require.Equal(t, "late_ticks", formatSlowCause(clusterpb.Slowness_SLOWNESS_LATE_TICKS, &clusterpb.NodeStatus{HasLateTicks: true}))
}

func TestHealthNeedsFiveVotersInEachGroup(t *testing.T) {
	for voterCount, expected := range map[int]string{4: api.HealthDegraded, 5: api.HealthHealthy} {
		replicas := slices.Repeat([]api.ReplicaStatus{{State: api.ReplicaVoter}}, voterCount)
		status := &api.ClusterStatus{Groups: []api.GroupStatus{{Leader: "node", Replicas: replicas}}}
		evaluateHealth(status)
		require.Equal(t, expected, status.Health, status.Problems)
	}
}

func TestNearlyFullSiteIsNotHealthy(t *testing.T) {
	status := &api.ClusterStatus{Sites: []api.SiteStatus{{Reachable: true, CapacityBytes: 1 << 40, FreeBytes: 1 << 20}}}
	evaluateHealth(status)
	require.Equal(t, api.HealthDegraded, status.Health)
}
