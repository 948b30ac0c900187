package api

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// quorumTimeout bounds the wait for a majority before the cached map is reported.
	quorumTimeout = 2 * time.Second
	// mutationTimeout leaves time to answer 503 within 10 s.
	mutationTimeout = 8 * time.Second
)

func (h *handler) createUser(c *call, request *api.User) (*api.UserCredentials, error) {
	ctx, cancel := context.WithTimeout(c.Context(), mutationTimeout)
	defer cancel()
	user, key, err := h.objects.Member.CreateUser(ctx, request.Name, request.Administrator)
	if err != nil {
		return nil, err
	}
	return &api.UserCredentials{Name: user.Name, AccessKey: key.Id, SecretKey: key.Secret}, nil
}

func (h *handler) listUsers(c *call) (*api.UserList, error) {
	clusterMap, err := h.objects.RefreshMap(c.Context())
	if err != nil {
		return nil, err
	}
	list := &api.UserList{}
	for _, user := range clusterMap.ListUsers() {
		list.Users = append(list.Users, api.User{Name: user.Name, Administrator: user.Administrator})
	}
	slices.SortFunc(list.Users, func(a, b api.User) int { return cmp.Compare(a.Name, b.Name) })
	return list, nil
}

// getClusterStatus also answers without a majority, which is when an operator needs it most.
func (h *handler) getClusterStatus(c *call) (*api.ClusterStatus, error) {
	status := &api.ClusterStatus{}
	ctx, cancel := context.WithTimeout(c.Context(), quorumTimeout)
	defer cancel()
	if _, err := h.objects.RefreshMap(ctx); err != nil {
		status.Warning = "the cluster map may be stale: " + err.Error()
	}
	member := h.objects.Member
	clusterMap := member.GetMap()
	status.MapVersion, status.ShardCount = clusterMap.GetVersion(), clusterMap.GetShardCount()
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		status.Nodes = append(status.Nodes, h.describeNode(node))
	}
	slices.SortFunc(status.Nodes, func(a, b api.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
	for index, node := range status.Nodes {
		if index == 0 || node.Site != status.Nodes[index-1].Site {
			status.Sites = append(status.Sites, api.SiteStatus{
				Name:      node.Site,
				Witness:   !slices.Contains(clusterMap.GetDataSites(), node.Site),
				Reachable: member.IsSiteReachable(node.Site),
			})
		}
		site := &status.Sites[len(status.Sites)-1]
		site.NodeCount++
		if node.Live {
			site.LiveNodeCount++
		}
	}
	return status, nil
}

func (h *handler) describeNode(node *clusterpb.Node) api.NodeStatus {
	formatEnum := func(name, prefix string) string { return strings.ToLower(strings.TrimPrefix(name, prefix)) }
	heartbeat := h.objects.Member.GetNodeStatus(rpc.NodeID(node.Id))
	status := api.NodeStatus{
		Name:             node.Name,
		Site:             node.Site,
		Address:          node.Address,
		State:            formatEnum(node.State.String(), "NODE_STATE_"),
		Live:             h.objects.Member.IsLive(rpc.NodeID(node.Id)),
		CapacityBytes:    heartbeat.GetCapacityBytes(),
		FreeBytes:        heartbeat.GetFreeBytes(),
		CopyCount:        heartbeat.GetCopyCount(),
		RunningTaskCount: heartbeat.GetRunningTaskCount(),
		QueuedTaskCount:  heartbeat.GetQueuedTaskCount(),
	}
	for _, role := range node.Roles {
		status.Roles = append(status.Roles, formatEnum(role.String(), "ROLE_"))
	}
	return status
}
