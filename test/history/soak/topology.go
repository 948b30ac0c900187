package soak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
)

// changeFunction is an administrator's command for a node or a site.
type changeFunction func(*client.Client, context.Context, string, api.ChangeRequest) (*api.ChangePlan, error)

// applyChange repeats a command through a gateway of site until it has been carried out.
func (r *run) applyChange(site string, change changeFunction, name string, force bool) error {
	return r.applyRequest(site, change, name, api.ChangeRequest{Force: force})
}

func (r *run) applyRequest(site string, change changeFunction, name string, request api.ChangeRequest) error {
	request.Apply = true
	return r.waitUntil(func(ctx context.Context) error {
		plan, err := change(r.recorder.GetClient(r.recorder.ListGateways(site)[0]), ctx, name, request)
		if err == nil && len(plan.Problems) > 0 {
			err = fmt.Errorf("the change of %s is refused: %q", name, plan.Problems)
		}
		return err
	})
}

func (r *run) waitForStatus(check func(*api.ClusterStatus) error) error {
	return r.waitUntil(func(ctx context.Context) error {
		status, err := r.recorder.Failover.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
}

// checkRedundancy requires that the cluster can tolerate another fault.
func checkRedundancy(status *api.ClusterStatus) error {
	if status.Health != api.HealthHealthy || !status.TwoSiteDurability {
		return fmt.Errorf("the cluster is %s: %q", status.Health, status.Problems)
	}
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			if replica.State != api.ReplicaVoter {
				return fmt.Errorf("the replica of %s on %s is %s %s", group.Name, replica.Node, replica.State, replica.Detail)
			}
		}
	}
	return nil
}

// chooseMovableNode returns a node whose site has others that can take its place.
func (r *run) chooseMovableNode(role string) devcluster.NodeStatus {
	for {
		if node := r.chooseNode(role); node.Site != devcluster.Witness {
			return node
		}
	}
}

func (r *run) waitUntilWithoutReplicas(name string) error {
	return r.waitForStatus(func(status *api.ClusterStatus) error {
		for _, group := range status.Groups {
			if slices.ContainsFunc(group.Replicas, func(replica api.ReplicaStatus) bool { return replica.Node == name }) {
				return fmt.Errorf("%s still has a replica of %s", name, group.Name)
			}
		}
		return nil
	})
}

// loseMetadataNode keeps a node down until its replicas have been rebuilt, and then returns it with its old disk or its old memory.
func (r *run) loseMetadataNode() error {
	interrupt := chooseItem(r, []func(...string) error{r.killNodes, r.cluster.Pause})
	return r.interruptNode(r.chooseMovableNode("metadata"), func(names ...string) error {
		return errors.Join(interrupt(names...), r.waitUntilWithoutReplicas(names[0]))
	})
}

func (r *run) drainNode(role string) error {
	node := r.chooseMovableNode(role)
	r.noteTargets(node.Name)
	if err := r.applyChange(node.Site, (*client.Client).DrainNode, node.Name, false); err != nil {
		return err
	}
	return errors.Join(r.holdFault(3*time.Second, dataSites, dataSites), r.waitUntilWithoutReplicas(node.Name),
		r.applyChange(node.Site, (*client.Client).UndrainNode, node.Name, false))
}

// removeSite removes a site that is down or cut off, lets it return while it is removed, and restores it. With
// Force the witness is down as well, so the survivor has no quorum. After a temporary removal, one storage node
// returns with an empty disk.
func (r *run) removeSite(request api.ChangeRequest) error {
	site := chooseItem(r, dataSites)
	survivor, targets := getOtherSite(site), []string{site}
	r.noteTargets(site)
	var err error
	switch choice := r.random.IntN(3); {
	case request.Force:
		// A forced removal keeps confirmed writes only. Once the witness is gone, the survivor has every write that was read.
		targets, err = append(targets, devcluster.Witness), r.killNodes(devcluster.Witness)
		err = errors.Join(err, r.waitForService(nil, r.recorder.ListGateways(dataSites...)), r.killNodes(site))
	case choice == 0:
		err = r.killNodes(site)
	case choice == 1:
		err = r.cluster.Pause(site)
	default:
		err = r.cluster.Partition(r.ctx, listLinks(site)...)
	}
	r.sleepBetween(0, 3*time.Second)
	if err = errors.Join(err, r.applyRequest(survivor, (*client.Client).RemoveSite, site, request)); err != nil {
		return err
	}
	// The survivor may refuse requests until it has learned of the removal.
	err = r.holdFault(2*time.Second, []string{survivor}, []string{survivor})
	r.fault.ReadSites, r.fault.WriteSites = nil, nil
	if request.Temporary {
		emptied := r.chooseNode("storage")
		for emptied.Site != site {
			emptied = r.chooseNode("storage")
		}
		err = errors.Join(err, r.killNodes(emptied.Name), r.emptyDisk(emptied.DataDirectory))
	}
	if err = errors.Join(err, r.cluster.Heal(r.ctx), r.restoreNodes(targets...)); err != nil {
		return err
	}
	r.sleepBetween(0, 4*time.Second)
	return r.applyChange(survivor, (*client.Client).AddSite, site, false)
}
