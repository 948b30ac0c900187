package soak

import (
	"context"
	"errors"
	"time"

	"github.com/mobula-store/mobula/api"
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
