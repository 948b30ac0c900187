package topology

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Administrator carries out an operator's commands. Each can be repeated after an unknown outcome. Each returns
// a plan, changes nothing unless the request has Apply, and then fails with Conflict if the plan has a problem.
type Administrator struct {
	objects *object.Service
	member  *cluster.Member
	// copyScan is shared by the calls of GetStatus.
	copyScan atomic.Pointer[copyScan]
}

// NewAdministrator returns the Administrator of a gateway.
func NewAdministrator(objects *object.Service) *Administrator {
	return &Administrator{objects: objects, member: objects.Member}
}

// NewPlan returns a plan whose lists encode as empty arrays.
func NewPlan() *api.ChangePlan {
	return &api.ChangePlan{Actions: []string{}, Warnings: []string{}, Problems: []string{}}
}

// AppendFormatted adds a line to one of the lists of a plan.
func AppendFormatted(lines *[]string, format string, values ...any) {
	*lines = append(*lines, fmt.Sprintf(format, values...))
}

// AddDataLossRisk adds a way in which the change can lose a confirmed write. That is a problem unless request accepts it.
func AddDataLossRisk(plan *api.ChangePlan, request *api.ChangeRequest, format string, values ...any) {
	if request.AcceptDataLoss {
		AppendFormatted(&plan.Warnings, format, values...)
	} else {
		AppendFormatted(&plan.Problems, format+", or pass --accept-data-loss", values...)
	}
}

func checkPlan(plan *api.ChangePlan) error {
	if len(plan.Problems) > 0 {
		return rpc.Errorf(rpc.Conflict, "%s", strings.Join(plan.Problems, "; "))
	}
	return nil
}

// FinishPlan runs apply if request asks for it and the plan has no problem.
func FinishPlan(plan *api.ChangePlan, request *api.ChangeRequest, apply func() error) (*api.ChangePlan, error) {
	if !request.Apply {
		return plan, nil
	}
	if err := checkPlan(plan); err != nil {
		return nil, err
	}
	if err := apply(); err != nil {
		return nil, err
	}
	plan.Applied = true
	return plan, nil
}

// describeChange returns one line for each group that change reassigns.
func (v View) describeChange(change *clusterpb.TopologyChange) (lines []string) {
	listMissing := func(ids, others []rpc.NodeID) string {
		var names []string
		for _, id := range ids {
			if !slices.Contains(others, id) {
				names = append(names, v.GetName(id))
			}
		}
		return strings.Join(names, ", ")
	}
	for _, group := range change.Groups {
		id := consensus.GroupID(group.Id)
		current, planned := v.GetReplicas(id), rpc.ConvertIDs[rpc.NodeID](group.Replicas)
		switch removed, added := listMissing(current, planned), listMissing(planned, current); {
		case added == "":
			AppendFormatted(&lines, "remove the replicas of %s on %s", FormatGroup(id), removed)
		case removed == "":
			AppendFormatted(&lines, "add replicas of %s on %s", FormatGroup(id), added)
		default:
			AppendFormatted(&lines, "move the replicas of %s from %s to %s", FormatGroup(id), removed, added)
		}
	}
	return lines
}

// changeAndFence runs a change of the map that advances the placement epoch, and fences the shards with it.
func (a *Administrator) changeAndFence(ctx context.Context, change func(context.Context) error) error {
	changeCtx, cancel := object.WithStepTimeout(ctx)
	defer cancel()
	if err := change(changeCtx); err != nil {
		return err
	}
	return FenceShards(ctx, a.objects.Metadata, a.member.GetMap())
}

// SetBucket sets the copies that the bucket's blobs, the existing ones included, have in each site.
func (a *Administrator) SetBucket(ctx context.Context, name string, settings *api.BucketSettings) error {
	clusterMap, err := a.objects.RefreshMap(ctx)
	if err != nil {
		return err
	}
	bucket := clusterMap.GetBucket(name)
	if bucket == nil {
		return object.ErrNoSuchBucket
	}
	if settings.CopiesPerSite < 1 || settings.CopiesPerSite > 2 {
		return rpc.Errorf(rpc.Invalid, "copies_per_site is %d, expected 1 or 2", settings.CopiesPerSite)
	}
	for _, site := range clusterMap.GetDataSites() {
		if count := len(listStorageTargets(a.member, clusterMap, site)); count < int(settings.CopiesPerSite) {
			return rpc.Errorf(rpc.Conflict, "site %q has %d live and active storage nodes, and each write would need %d", site, count, settings.CopiesPerSite)
		}
	}
	return a.changeAndFence(ctx, func(ctx context.Context) error {
		return a.member.SetCopiesPerSite(ctx, bucket.Id, settings.CopiesPerSite)
	})
}
