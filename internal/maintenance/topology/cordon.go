package topology

import (
	"context"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// CordonNode stops new tasks and shells on a node. Its running ones continue, and so does its storage.
func (a *Administrator) CordonNode(ctx context.Context, name string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	return a.setCordon(ctx, name, request, true)
}

// UncordonNode reverses CordonNode.
func (a *Administrator) UncordonNode(ctx context.Context, name string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	return a.setCordon(ctx, name, request, false)
}

func (a *Administrator) setCordon(ctx context.Context, name string, request *api.ChangeRequest, isCordoned bool) (*api.ChangePlan, error) {
	node, err := a.findNode(ctx, name)
	if err != nil {
		return nil, err
	}
	id, plan := rpc.NodeID(node.Id), NewPlan()
	if isCordoned {
		AppendFormatted(&plan.Actions, "start no task on %s, and let its %d running tasks end", name, a.member.GetNodeStatus(id).GetRunningTaskCount())
	} else {
		AppendFormatted(&plan.Actions, "start tasks on %s again", name)
	}
	if !node.HasRole(clusterpb.Role_ROLE_STORAGE) {
		AppendFormatted(&plan.Warnings, "node %q has no storage role, and runs no task", name)
	}
	checkNotRemoved(plan, node)
	return FinishPlan(plan, request, func() error {
		ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
		defer cancel()
		return a.member.SetNodeCordon(ctx, id, isCordoned)
	})
}
