package topology

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// QuorumTimeout bounds the wait for a majority before the cached map is used.
	QuorumTimeout = 2 * time.Second
	// electionTimeout is how long a group may lack a leader before a removal counts it as without a quorum.
	electionTimeout      = 4 * time.Second
	electionPollInterval = 250 * time.Millisecond
	loneSiteCopyCount    = 2
	voterRemovalTimeout  = 10 * time.Second
)

// RefreshView returns a view even if there is no majority, with the error of reading the map.
func (a *Administrator) RefreshView(ctx context.Context) (View, error) {
	refreshCtx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	_, err := a.member.RefreshMap(refreshCtx)
	return ReadView(ctx, a.member, a.member.GetMapWithTopology(), nil), err
}

// findOtherSite returns the configured data site that is not site.
func (v View) findOtherSite(site string) (string, error) {
	sites := v.GetConfiguredDataSites()
	index := slices.Index(sites, site)
	if index < 0 {
		return "", rpc.Errorf(rpc.Invalid, "site is %q, expected one of the data sites %q", site, sites)
	}
	return sites[1-index], nil
}

// isDataSite consults the newest topology that any node has, as the gateway's may predate a removal.
func (v View) isDataSite(site string) bool {
	version, sites := v.GetTopologyVersion(), v.GetDataSites()
	for _, report := range v.Reports {
		if report.TopologyVersion > version {
			version, sites = report.TopologyVersion, report.DataSites
		}
	}
	return slices.Contains(sites, site)
}

func (v View) planPromotion(group consensus.GroupID, survivingSite string) (promotion, error) {
	var survivors []Replica
	for id, report := range v.Reports {
		if replica := report.FindReplica(uint32(group)); replica != nil {
			survivors = append(survivors, Replica{id, v.GetNode(id).GetSite() == survivingSite, replica})
		}
	}
	return planPromotion(survivors)
}

// describePromotions adds the forced recovery of groups to plan.
func (v View) describePromotions(plan *api.ChangePlan, request *api.ChangeRequest, groups []consensus.GroupID, survivingSite string) {
	var missing, restarted []string
	for _, group := range groups {
		chosen, err := v.planPromotion(group, survivingSite)
		if err != nil {
			AppendFormatted(&plan.Problems, "%s cannot be recovered: %v", FormatGroup(group), err)
			continue
		}
		AppendFormatted(&plan.Actions, "recover %s without a quorum from %s (index %d)", FormatGroup(group), v.GetName(chosen.Node), chosen.LastIndex)
		// The chosen replica may not have applied the latest change of its group's voters.
		for _, id := range slices.Concat(rpc.ConvertIDs[rpc.NodeID](chosen.Voters), v.GetReplicas(group)) {
			switch replica := v.Reports[id].FindReplica(uint32(group)); {
			case v.GetNode(id).GetSite() != survivingSite:
			case slices.Contains(v.Reports[id].GetOnceUnassignedGroups(), uint32(group)) && replica.GetDiscardCount() == 0 && !slices.Contains(chosen.Voters, uint32(id)):
				// The replica is being added, and has all that it has ever acknowledged.
			case replica.GetLastIndex() <= EmptyLogIndex:
				missing = append(missing, v.GetName(id))
			case replica.Recovering:
				// Without a quorum, nothing tells an old or damaged log from a current one.
				restarted = append(restarted, v.GetName(id))
			}
		}
	}
	if slices.Sort(missing); len(missing) > 0 {
		AddDataLossRisk(plan, request, "the replicas on %s do not answer or are empty, and a confirmed write that no other surviving replica has received is lost; start them if their disks are intact",
			strings.Join(slices.Compact(missing), ", "))
	}
	if slices.Sort(restarted); len(restarted) > 0 {
		AddDataLossRisk(plan, request, "the replicas on %s have restarted and cannot verify their logs, so a confirmed write can be lost if their disks were rolled back or damaged; restore the quorum",
			strings.Join(slices.Compact(restarted), ", "))
	}
}

// planSiteRemoval assigns the replicas to the healthy nodes of the surviving site and of the witness.
func (v View) planSiteRemoval(survivingSite string) *clusterpb.TopologyChange {
	l := v.buildLayout(func(id rpc.NodeID) bool { return !v.isHealthy(id) })
	l.replicaSites = []string{survivingSite}
	change := v.buildChange(planReplicas(l))
	change.DataSites, change.JoiningSite = l.replicaSites, ""
	return change
}

// RemoveSite lets the other data site confirm writes alone. Force first recovers the groups that have no quorum.
func (a *Administrator) RemoveSite(ctx context.Context, site string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	deadline := time.Now().Add(electionTimeout)
	v, _ := a.RefreshView(ctx) // The lack of a leader is reported below.
	survivingSite, err := v.findOtherSite(site)
	if err != nil {
		return nil, err
	}
	for len(v.ListLeaderlessGroups()) > 0 && time.Now().Before(deadline) && wait.Sleep(ctx, electionPollInterval) == nil {
		v = ReadView(ctx, a.member, a.member.GetMapWithTopology(), nil)
	}
	// A leader that only the witness hears has a quorum, and hands over once it has seen the change. After the wait, no follower still names a dead one.
	plan, leaderless := NewPlan(), slices.DeleteFunc(v.ListLeaderlessGroups(), func(group consensus.GroupID) bool { return v.findFollower(group) != nil })
	switch {
	case !v.isDataSite(survivingSite):
		AppendFormatted(&plan.Problems, "site %q is the only data site", site)
	case v.GetJoiningSite() == survivingSite && !request.Force:
		AppendFormatted(&plan.Problems, "site %q is still being restored, and some objects exist in %q only; wait, or force the removal if %q is lost", survivingSite, site, site)
	case v.GetJoiningSite() == survivingSite:
		AddDataLossRisk(plan, request, "site %q is still being restored, and the objects that exist in %q only become unreadable; wait for that site", survivingSite, site)
	}
	if !slices.ContainsFunc(v.ListNodes(clusterpb.Role_ROLE_METADATA), func(node *clusterpb.Node) bool {
		return node.Site == survivingSite && v.isHealthy(rpc.NodeID(node.Id))
	}) {
		AppendFormatted(&plan.Problems, "no metadata node of site %q answers; use a gateway of that site", survivingSite)
	}
	if request.Force {
		v.describePromotions(plan, request, leaderless, survivingSite)
		if slices.Contains(leaderless, cluster.ControlGroup) {
			plan.Warnings = append(plan.Warnings, SuspensionWarning)
		}
		if len(leaderless) > 0 && !a.member.IsSiteReachable(site) && !a.member.IsSiteReachable(v.GetWitnessSite()) {
			AppendFormatted(&plan.Warnings, "if site %q is only cut off, it serves stale reads, and if it removes %q too, the sites diverge and cannot be merged", site, survivingSite)
		}
	} else if len(leaderless) > 0 {
		AppendFormatted(&plan.Problems, "%d of %d Raft groups have no quorum; start the missing metadata nodes, or force the removal once site %q is certain to stay down", len(leaderless), len(v.ListGroups()), site)
	}
	if a.member.IsSiteReachable(site) {
		AppendFormatted(&plan.Warnings, "site %q is reachable", site)
	}
	if count := len(listStorageTargets(a.member, v.Map, survivingSite)); count < loneSiteCopyCount {
		AppendFormatted(&plan.Warnings, "site %q has %d live and active storage nodes, and writes need %d", survivingSite, count, loneSiteCopyCount)
	}
	for _, finding := range a.describeIncompleteHolders(ctx, v, survivingSite, site) {
		if v.isDataSite(site) {
			AddDataLossRisk(plan, request, "%s; start the node or wait for the repair", finding)
		} else {
			plan.Warnings = append(plan.Warnings, finding) // The survivor already confirms writes alone.
		}
	}
	if v.isDataSite(site) {
		a.describeKeptCopies(ctx, plan, request, v, site)
	}
	AppendFormatted(&plan.Actions, "confirm writes in site %q alone, with two copies on separate nodes", survivingSite)
	plan.Actions = append(plan.Actions, v.describeChange(v.planSiteRemoval(survivingSite))...)
	a.describeSecondCopies(plan, v, site, survivingSite, request.Temporary)
	return FinishPlan(plan, request, func() error {
		if len(leaderless) > 0 {
			if err := a.promoteSurvivors(ctx, request, v, leaderless, survivingSite); err != nil {
				return err
			}
		}
		clusterMap, err := a.objects.RefreshMap(ctx)
		if err != nil {
			return err
		}
		current := View{clusterMap, v.Reports}
		if !current.isDataSite(survivingSite) {
			return rpc.Errorf(rpc.Conflict, "site %q is the only data site", site)
		}
		change := current.planSiteRemoval(survivingSite)
		change.Forced, change.IsRemovalTemporary = request.Force, request.Temporary
		if err := a.changeAndFence(ctx, func(ctx context.Context) error { return a.member.ChangeTopology(ctx, change) }); err != nil {
			return err
		}
		if !a.waitForVoterRemoval(ctx, site) {
			AppendFormatted(&plan.Warnings, "some Raft groups may still have voters in site %q; stop no metadata node while 'mobula admin status' shows replicas there", site)
		}
		return nil
	})
}

// waitForVoterRemoval reports whether, within voterRemovalTimeout, no replica outside site counts a voter in site.
// Until then, a restart of those replicas leaves their group without a quorum.
func (a *Administrator) waitForVoterRemoval(ctx context.Context, site string) bool {
	for deadline := time.Now().Add(voterRemovalTimeout); ; {
		clusterMap := a.member.GetMap()
		var hosts []rpc.NodeID
		for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
			if node.Site != site {
				hosts = append(hosts, rpc.NodeID(node.Id))
			}
		}
		v := View{clusterMap, a.member.InspectHosts(ctx, hosts, nil)}
		hasVoterInSite := func(replica Replica) bool {
			return slices.ContainsFunc(replica.Voters, func(id uint32) bool { return v.GetNode(rpc.NodeID(id)).GetSite() == site })
		}
		if !slices.ContainsFunc(v.ListGroups(), func(group consensus.GroupID) bool {
			return v.FindLeader(group) == nil || slices.ContainsFunc(v.ListReplicas(group), hasVoterInSite)
		}) {
			return true
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, electionPollInterval) != nil {
			return false
		}
	}
}

// promoteSurvivors suspends the groups, so that no write is confirmed after their logs are compared, and promotes a replica of each.
// With request.AcceptDataLoss the pending salvage is recorded before any shard's promotion, which a repeated removal would not notice.
func (a *Administrator) promoteSurvivors(ctx context.Context, request *api.ChangeRequest, previewed View, groups []consensus.GroupID, survivingSite string) error {
	if request.AcceptDataLoss && !slices.Contains(groups, cluster.ControlGroup) {
		stepCtx, cancel := object.WithStepTimeout(ctx)
		defer cancel()
		if err := a.member.SetSalvagePending(stepCtx, true); err != nil {
			return err
		}
	}
	v := ReadView(ctx, a.member, previewed.Map, groups)
	for id := range previewed.Reports {
		if v.Reports[id] == nil {
			return rpc.Errorf(rpc.Unreachable, "node %s has stopped answering", v.GetName(id))
		}
	}
	// A replica may have restarted since the preview.
	final := NewPlan()
	v.describePromotions(final, request, groups, survivingSite)
	if err := checkPlan(final); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	amendment, err := a.member.NewAmendment(ctx)
	if err != nil {
		return err
	}
	amendment.NeedsSalvage = request.AcceptDataLoss
	suspension, err := cluster.EncodeAmendmentCommand(amendment)
	if err != nil {
		return err
	}
	var promotions errgroup.Group
	for _, group := range groups {
		promotions.Go(func() error {
			chosen, err := v.planPromotion(group, survivingSite)
			if err != nil {
				return rpc.Errorf(rpc.NotReady, "%s cannot be recovered: %w", FormatGroup(group), err)
			}
			if err := v.AnnouncePromotion(ctx, a.member, group, chosen.Node); err != nil {
				return err
			}
			if group == cluster.ControlGroup {
				return a.member.PromoteReplica(ctx, chosen.Node, group, chosen.highestTerm, suspension)
			}
			return a.member.PromoteReplica(ctx, chosen.Node, group, chosen.highestTerm)
		})
		if group == cluster.ControlGroup && amendment.NeedsSalvage { // It is the first of groups.
			if err := promotions.Wait(); err != nil {
				return err
			}
		}
	}
	return promotions.Wait()
}

// AnnouncePromotion keeps the other replicas of group, which v has suspended, from resuming while node may have been promoted.
// It leaves out those that could not record that, and those of version 4.
func (v View) AnnouncePromotion(ctx context.Context, member *cluster.Member, group consensus.GroupID, node rpc.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, replica := range v.ListReplicas(group) {
		if report := v.Reports[replica.Node]; replica.Node == node || replica.Failure != "" || report.DiskProblem != "" || report.HighestActiveVersion == 0 {
			continue
		}
		calls.Go(func() error {
			request := &consensuspb.PromotionAnnouncement{Group: uint32(group), Node: uint32(node)}
			_, err := consensus.AnnouncePromotionMethod.Call(ctx, member.GetTransport(), replica.Node, request)
			return err
		})
	}
	return calls.Wait()
}

// AddSite starts the restoration of a removed site. The Controller completes it.
func (a *Administrator) AddSite(ctx context.Context, site string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	v, refreshErr := a.RefreshView(ctx)
	otherSite, err := v.findOtherSite(site)
	if err != nil {
		return nil, err
	}
	if refreshErr != nil {
		return nil, refreshErr
	}
	plan := NewPlan()
	if slices.Contains(v.GetDataSites(), site) {
		AppendFormatted(&plan.Warnings, "site %q is already a data site", site)
		return FinishPlan(plan, request, func() error { return nil })
	}
	l := v.buildLayout(func(rpc.NodeID) bool { return false })
	l.replicaSites = v.GetConfiguredDataSites()
	if count := len(slices.DeleteFunc(slices.Clone(l.nodes), func(node metadataNode) bool { return node.site != site || !node.acceptsReplicas() })); count < cluster.VotersPerDataSite {
		AppendFormatted(&plan.Problems, "site %q has %d healthy and active metadata nodes, and needs %d", site, count, cluster.VotersPerDataSite)
	}
	if count, requiredCount := countWritableTargets(a.member, v.Map, site), v.countMaxBucketCopies(); count < requiredCount {
		AppendFormatted(&plan.Problems, "site %q has %d live and active storage nodes with free space, and writes need %d", site, count, requiredCount)
	}
	if !slices.ContainsFunc(l.nodes, func(node metadataNode) bool { return node.site == v.GetWitnessSite() && node.acceptsReplicas() }) {
		AppendFormatted(&plan.Warnings, "site %q has no healthy and active metadata node; until it has, the loss of a data site stops reads", v.GetWitnessSite())
	}
	change := v.buildChange(planReplicas(l))
	change.JoiningSite = site
	plan.Actions = append(plan.Actions, v.describeChange(change)...)
	AppendFormatted(&plan.Actions, "confirm writes in both sites once those replicas vote")
	a.describeSiteReturn(ctx, plan, v, site, otherSite)
	return FinishPlan(plan, request, func() error { return applyChange(ctx, a.member, change) })
}

// RestartSiteJoin makes the site that was added last join again, because the restored records may precede its copies. It returns the latest map, also with an error.
func (a *Administrator) RestartSiteJoin(ctx context.Context, clusterMap *cluster.Map) (*cluster.Map, error) {
	for ; len(clusterMap.GetDataSites()) > 1 && clusterMap.GetLastJoiningSite() != ""; clusterMap = a.member.GetMap() {
		change := View{Map: clusterMap}.buildChange(nil)
		// A forced change starts a placement epoch, which restarts a scan that is in progress.
		change.JoiningSite, change.Forced = clusterMap.GetLastJoiningSite(), true
		if err := applyChange(ctx, a.member, change); rpc.GetCode(err) != rpc.Stale {
			return a.member.GetMap(), err
		}
	}
	return clusterMap, nil
}
