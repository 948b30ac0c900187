package topology

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// DefaultRebuildDelay outlasts a reboot.
	DefaultRebuildDelay = 5 * time.Minute
	// stabilityDivisor sets how long a node must have been healthy before rebalancing uses it, as a part of the rebuild delay.
	stabilityDivisor = 3
	stepInterval     = time.Second
)

// Controller acts while its node leads the control group.
type Controller struct {
	member       *cluster.Member
	objects      *object.Service
	isLeader     func() bool
	rebuildDelay time.Duration
	logger       *slog.Logger

	// lastOutage and health belong to reconcileReplicas.
	lastOutage time.Time
	health     map[rpc.NodeID]healthPeriod
	// generationSum is view.sumShardGenerations in the last view of reconcileReplicas in which every group had a leader.
	generationSum atomic.Uint64
	// These belong to reconcilePlacement. centralScan is that under fencedEpoch and fencedGenerationSum.
	fencedEpoch, fencedGenerationSum uint64
	centralScan                      maintenance.CentralSiteScan

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

type healthPeriod struct {
	healthy bool
	since   time.Time
}

// StartController starts the controller of a metadata node. A rebuildDelay of 0 is DefaultRebuildDelay.
func StartController(objects *object.Service, isLeader func() bool, rebuildDelay time.Duration, logger *slog.Logger) *Controller {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Controller{
		member: objects.Member, objects: objects, isLeader: isLeader, logger: logger, cancel: cancel,
		rebuildDelay: cmp.Or(rebuildDelay, DefaultRebuildDelay), lastOutage: time.Now(), health: map[rpc.NodeID]healthPeriod{},
	}
	for _, step := range []func(context.Context) error{c.reconcileReplicas, c.reconcilePlacement, c.expireMaintenance} {
		c.goroutines.Go(func() {
			for wait.Sleep(ctx, stepInterval) == nil {
				if err := step(ctx); err != nil && ctx.Err() == nil {
					logger.Info("a topology step will be repeated", "error", err)
				}
			}
		})
	}
	return c
}

// Close stops the controller.
func (c *Controller) Close() {
	c.cancel()
	c.goroutines.Wait()
}

func (c *Controller) reconcileReplicas(ctx context.Context) error {
	clusterMap := c.member.GetMap()
	isOutage := slices.ContainsFunc(clusterMap.GetDataSites(), func(site string) bool { return !c.member.IsSiteReachable(site) })
	if isOutage {
		c.lastOutage = time.Now()
	}
	if isOutage || !c.isLeader() || clusterMap.GetVersion() == 0 {
		clear(c.health)
		return nil
	}
	v := ReadView(ctx, c.member, clusterMap, nil)
	if len(v.ListLeaderlessGroups()) == 0 {
		c.generationSum.Store(v.sumShardGenerations())
	}
	if v.needsSiteRescan() {
		c.logger.Info("a shard has been restored since the site's return; the site joins again", "site", v.GetLastJoiningSite())
		change := v.buildChange(nil)
		change.JoiningSite = v.GetLastJoiningSite()
		return applyChange(ctx, c.member, change)
	}
	l := c.buildLayout(v, time.Now())
	change := v.buildChange(planReplicas(l))
	if joining := v.GetJoiningSite(); len(change.Groups) == 0 && v.hasConverged() {
		if joining == "" || slices.Contains(v.GetDataSites(), joining) {
			change = v.buildChange(planRebalance(l))
		} else if v.hasReplicasInSite(joining) && countWritableTargets(c.member, clusterMap, joining) >= v.countMaxBucketCopies() {
			change.DataSites = v.GetConfiguredDataSites()
			c.logger.Info("the joining site has its replicas; writes now need both sites", "site", joining)
			return applyChange(ctx, c.member, change)
		}
	}
	if len(change.Groups) == 0 {
		return nil
	}
	c.logger.Info("reassigning replicas", "moves", v.describeChange(change))
	return applyChange(ctx, c.member, change)
}

// needsSiteRescan reports whether a restore has ended before RestartSiteJoin. While the control group has
// one voter, the later generations may be those of a forced site removal that has yet to change the map.
func (v View) needsSiteRescan() bool {
	return len(v.GetDataSites()) > 1 && v.GetJoiningSite() == "" && v.GetLastJoiningSite() != "" &&
		v.sumShardGenerations() > v.GetSiteReturnGenerationSum() && len(v.FindLeader(cluster.ControlGroup).GetVoters()) > 1
}

// buildLayout counts a node as lost once it has been unhealthy for the delay, and no site has been unreachable for as long.
func (c *Controller) buildLayout(v View, now time.Time) *layout {
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_METADATA) {
		id := rpc.NodeID(node.Id)
		if period, known := c.health[id]; v.isHealthy(id) && (!known || !period.healthy) {
			c.health[id] = healthPeriod{true, now}
		} else if !v.isHealthy(id) && (!known || period.healthy) {
			c.health[id] = healthPeriod{false, now.Add(-c.member.GetDownDuration(id))}
		}
	}
	l := v.buildLayout(func(id rpc.NodeID) bool {
		return !c.health[id].healthy && min(now.Sub(c.health[id].since), now.Sub(c.lastOutage)) >= c.rebuildDelay
	})
	for index, node := range l.nodes {
		l.nodes[index].stable = node.healthy && now.Sub(c.health[node.id].since) >= c.rebuildDelay/stabilityDivisor
	}
	return l
}

func applyChange(ctx context.Context, member *cluster.Member, change *clusterpb.TopologyChange) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	return member.ChangeTopology(ctx, change)
}

func FenceShards(ctx context.Context, records *metadata.Client, clusterMap *cluster.Map) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	for {
		// A restored shard may not know this node's writer, which the refusal replaces.
		if err := records.FencePlacement(ctx, clusterMap); !errors.Is(err, metadata.ErrTicketExpired) || ctx.Err() != nil {
			return err
		}
	}
}

// reconcilePlacement fences the shards, in case the author of a change has failed before it did, and ends a site's restoration.
func (c *Controller) reconcilePlacement(ctx context.Context) error {
	clusterMap := c.member.GetMap()
	site := clusterMap.GetJoiningSite()
	isSiteJoining := slices.Contains(clusterMap.GetDataSites(), site)
	if !c.isLeader() {
		return nil
	}
	if epoch, generationSum := clusterMap.GetPlacementEpoch(), c.generationSum.Load(); epoch != c.fencedEpoch || generationSum != c.fencedGenerationSum {
		if err := FenceShards(ctx, c.objects.Metadata, clusterMap); err != nil {
			return err
		}
		c.fencedEpoch, c.fencedGenerationSum, c.centralScan = epoch, generationSum, maintenance.CentralSiteScan{}
	}
	if !isSiteJoining {
		c.centralScan = maintenance.CentralSiteScan{}
		return nil
	}
	if clusterMap.GetSiteJoinVersion() == 0 {
		if isComplete, err := c.centralScan.Advance(ctx, c.objects, site); !isComplete {
			return err
		}
	}
	v := ReadView(ctx, c.member, c.member.GetMap(), nil)
	if v.GetJoiningSite() != site || v.GetSiteJoinVersion() != clusterMap.GetSiteJoinVersion() {
		return nil
	}
	if v.GetPlacementEpoch() != c.fencedEpoch || v.sumShardGenerations() != c.fencedGenerationSum || !v.hasConverged() {
		return nil
	}
	if hasCopies, err := c.hasSiteCopies(ctx, v); !hasCopies {
		return err
	}
	// A leader with the older map would still confirm writes without the site.
	for _, report := range v.Reports {
		if !slices.Contains(report.DataSites, site) {
			return nil
		}
	}
	change := v.buildChange(nil)
	change.JoiningSite, change.CompletesSiteReturn, change.GenerationSum = "", true, c.fencedGenerationSum
	c.logger.Info("every blob has a copy in both sites again", "site", site)
	return applyChange(ctx, c.member, change)
}
