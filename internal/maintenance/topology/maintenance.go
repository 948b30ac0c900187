package topology

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// maxMaintenanceDuration bounds the time for which a forgotten node goes unrepaired.
	maxMaintenanceDuration = 7 * 24 * time.Hour
	maxMaintenanceAttempts = 3
)

// SetMaintenance starts or extends the maintenance of nodes that pass CheckStop, or ends it.
func (a *Administrator) SetMaintenance(ctx context.Context, request *api.MaintenanceRequest) (*api.StopCheck, error) {
	selection := api.NodeSelection{Nodes: request.Nodes, Rack: request.Rack}
	if request.End && request.DurationSeconds == 0 {
		return a.endMaintenance(ctx, selection)
	}
	if seconds := request.DurationSeconds; request.End || seconds < 1 || seconds > maxMaintenanceDuration.Seconds() {
		return nil, rpc.Errorf(rpc.Invalid, "duration_seconds is %g, expected 1 to %g, or else end",
			seconds, maxMaintenanceDuration.Seconds())
	}
	for attempt := 1; ; attempt++ {
		s, err := a.inspectStop(ctx, selection)
		if err != nil {
			return nil, err
		}
		if len(s.check.Problems) > 0 {
			return nil, rpc.Errorf(rpc.Conflict, "the nodes cannot stop: %s", strings.Join(s.check.Problems, "; "))
		}
		err = applyMaintenance(ctx, a.objects, &clusterpb.MaintenanceChange{
			Nodes:       rpc.ConvertIDs[uint32](s.selected),
			UntilUnixMs: wallclock.Now().UnixMilli() + int64(request.DurationSeconds*1000),

			BaseTopologyVersion: s.GetTopologyVersion(), CheckedNodes: rpc.ConvertIDs[uint32](s.ListNodesInMaintenance()),
		})
		if rpc.GetCode(err) != rpc.Stale || attempt == maxMaintenanceAttempts {
			return s.check, err
		}
	}
}

func (a *Administrator) endMaintenance(ctx context.Context, selection api.NodeSelection) (*api.StopCheck, error) {
	clusterMap, err := a.objects.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	ids := clusterMap.ListNodesInMaintenance()
	if len(selection.Nodes) > 0 || selection.Rack != "" {
		if ids, err = selectNodes(clusterMap, selection); err != nil {
			return nil, err
		}
	}
	change := &clusterpb.MaintenanceChange{Nodes: rpc.ConvertIDs[uint32](ids)}
	return newStopCheck(clusterMap, ids), applyMaintenance(ctx, a.objects, change)
}

func applyMaintenance(ctx context.Context, objects *object.Service, change *clusterpb.MaintenanceChange) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	return objects.Member.SetMaintenance(ctx, change)
}

func (c *Controller) expireMaintenance(ctx context.Context) error {
	if !c.isLeader() {
		return nil
	}
	clusterMap, now := c.member.GetMap(), wallclock.Now().UnixMilli()
	expired := slices.DeleteFunc(clusterMap.ListNodesInMaintenance(), func(id rpc.NodeID) bool {
		return clusterMap.GetNode(id).MaintenanceUntilUnixMs > now
	})
	if len(expired) == 0 {
		return nil
	}
	c.logger.Info("the maintenance of nodes has expired", "node_count", len(expired))
	return applyMaintenance(ctx, c.objects, &clusterpb.MaintenanceChange{Nodes: rpc.ConvertIDs[uint32](expired), ExpiredUnixMs: now})
}
