package soak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

// slowNodeDuration exceeds the time in which a slow node is detected and its work moves.
const slowNodeDuration = 6 * time.Second

// CountRacks returns the racks of each data site in the run of seed. An odd seed has none.
func CountRacks(seed uint64) int { return 2 * int(1-seed%2) }

// SyncDelayer is an optional part of a Cluster whose disks can be slowed.
type SyncDelayer interface {
	// DelaySyncs adds delay to the syncs of a running node's log and copies.
	DelaySyncs(name string, delay time.Duration)
}

// cyclePauses pauses and resumes a node in turn, and ends while it runs.
func (r *run) cyclePauses(name string, pauseDuration, runDuration, totalDuration time.Duration) (err error) {
	r.noteTargets(name)
	const burstInterval = time.Second
	nextBurst := r.recorder.ReadClock()
	for end := nextBurst + totalDuration; err == nil && r.recorder.ReadClock() < end; wait.Pause(r.ctx, runDuration) {
		err = r.cluster.Pause(name)
		if now := r.recorder.ReadClock(); now < nextBurst {
			wait.Pause(r.ctx, pauseDuration)
		} else {
			nextBurst = now + burstInterval
			r.sleepBetween(pauseDuration, pauseDuration+time.Millisecond)
		}
		err = errors.Join(err, r.cluster.Resume(name), r.ctx.Err())
	}
	return err
}

// slowNode lets a node run for a tenth of the time. Half of the time it slows a disk instead, if the cluster can.
func (r *run) slowNode() error {
	delayer, canDelay := r.cluster.(SyncDelayer)
	if !canDelay || r.random.IntN(2) == 0 {
		return r.cyclePauses(r.chooseNode("").Name, 90*time.Millisecond, 10*time.Millisecond, slowNodeDuration)
	}
	name := r.chooseNode(chooseItem(r, []string{"metadata", "storage"})).Name
	r.noteTargets("disk of " + name)
	delayer.DelaySyncs(name, 100*time.Millisecond)
	defer delayer.DelaySyncs(name, 0)
	return r.holdFault(slowNodeDuration, dataSites, dataSites)
}

// flapNode pauses a node five times, for less or for more than the liveness timeout.
func (r *run) flapNode() error {
	duration := chooseItem(r, []time.Duration{700 * time.Millisecond, 1600 * time.Millisecond})
	return r.cyclePauses(r.chooseNode("").Name, duration, duration, 9*duration)
}

// rebootRack keeps a storage node's rack down in maintenance for longer than the repair delay. Without racks, it takes
// the node alone.
func (r *run) rebootRack() error {
	chosen := r.chooseNode("storage")
	request, names := api.MaintenanceRequest{Rack: chosen.Rack, DurationSeconds: 3600}, []string{chosen.Name}
	if chosen.Rack == "" {
		request.Nodes = names
	}
	for _, node := range r.nodes {
		if node.Rack != "" && node.Rack == chosen.Rack && node.Name != chosen.Name {
			names = append(names, node.Name)
		}
	}
	r.noteTargets(names...)
	if err := r.setMaintenance(request); err != nil {
		return err
	}
	err := errors.Join(r.stopNodes(names...), r.holdFault(3*time.Second, dataSites, dataSites), r.restoreNodes(names...))
	return errors.Join(err, r.setMaintenance(api.MaintenanceRequest{End: true}))
}

func (r *run) setMaintenance(request api.MaintenanceRequest) error {
	return r.waitUntil(func(ctx context.Context) error {
		_, err := r.recorder.Failover.SetMaintenance(ctx, request)
		return err
	})
}

// stopCheck asks whether the nodes can stop together. All but the last have been accepted.
type stopCheck func(ctx context.Context, names []string) (*api.StopCheck, error)

// killAcceptedNodes kills as many of some random nodes as check accepts, and requires full service.
func (r *run) killAcceptedNodes(check stopCheck) error {
	var names []string
	for _, role := range []string{"storage", "metadata", "storage", "metadata", "storage", "metadata", "scheduler"} {
		candidates := append(slices.Clone(names), r.chooseNode(role).Name)
		err := r.waitUntil(func(ctx context.Context) error {
			result, err := check(ctx, candidates)
			isRefused := client.GetErrorCode(err) == "Conflict" || err == nil && len(result.Problems) > 0
			switch {
			case isRefused && len(names) > 0:
				return nil
			case isRefused:
				return errors.Join(fmt.Errorf("%s alone cannot stop: %+v", candidates[0], result), err)
			case err == nil && len(result.Warnings) == 0:
				names = candidates
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	r.noteTargets(names...)
	return errors.Join(r.killNodes(names...), r.holdFault(3*time.Second, dataSites, dataSites), r.restoreNodes(names...))
}

func (r *run) checkStop(ctx context.Context, names []string) (*api.StopCheck, error) {
	return r.recorder.Failover.CheckStop(ctx, api.NodeSelection{Nodes: slices.Compact(slices.Sorted(slices.Values(names)))})
}

func (r *run) killNodesInMaintenance() error {
	err := r.killAcceptedNodes(func(ctx context.Context, names []string) (*api.StopCheck, error) {
		return r.recorder.Failover.SetMaintenance(ctx, api.MaintenanceRequest{Nodes: names[len(names)-1:], DurationSeconds: 3600})
	})
	return errors.Join(err, r.setMaintenance(api.MaintenanceRequest{End: true}))
}

// expireMaintenance keeps a storage node down past the end of its maintenance, until its copies have been made again.
func (r *run) expireMaintenance() error {
	return r.interruptNode(r.chooseNode("storage"), func(names ...string) error {
		request := api.MaintenanceRequest{Nodes: names, DurationSeconds: 4}
		return errors.Join(r.setMaintenance(request), r.killNodes(names...), r.waitForCopies())
	})
}

// throttleRepair almost stops the repair of a lost node with a setting, and requires that it ends once that is unset.
func (r *run) throttleRepair() error {
	setBandwidth := func(value string) error {
		return r.waitUntil(func(ctx context.Context) error {
			_, err := r.recorder.Failover.SetSetting(ctx, api.RepairBandwidthSetting, value)
			return err
		})
	}
	return r.interruptNode(r.chooseNode("storage"), func(names ...string) error {
		err := errors.Join(setBandwidth("100"), r.killNodes(names...))
		r.sleepBetween(4*time.Second, 7*time.Second)
		return errors.Join(err, setBandwidth(""), r.waitForCopies())
	})
}

func (r *run) putProbeKey(size int64) (key string, err error) {
	err = r.waitUntil(func(ctx context.Context) (err error) {
		key, err = r.workload.PutProbeKey(ctx, size)
		return err
	})
	return key, err
}

// previewWithoutSite requires dry runs and shells in one data site while the other is down, paused or cut off.
func (r *run) previewWithoutSite() error {
	const size = 1000
	key, err := r.putProbeKey(size)
	if err != nil {
		return err
	}
	site := chooseItem(r, dataSites)
	survivors := []string{getOtherSite(site)}
	r.noteTargets(site)
	r.fault.SeparatesDataSites = true
	isolate := func(...string) error { return r.cluster.Partition(r.ctx, listLinks(site)...) }
	interrupt := chooseItem(r, []func(...string) error{r.killNodes, r.cluster.Pause, isolate})
	err = errors.Join(interrupt(site), r.holdFault(time.Second, survivors, nil))
	ctx, cancel := context.WithTimeout(r.ctx, r.RecoveryTimeout)
	defer cancel()
	err = errors.Join(err, r.workload.ProbePreviews(ctx, key, size, r.recorder.ListGateways(survivors...)))
	return errors.Join(err, r.cluster.Heal(r.ctx), r.restoreNodes(site))
}
