package soak

import (
	"errors"
	"time"
)

// interruptJobs kills, pauses and cuts off the nodes on the path of a task's result, too briefly for the
// cluster to settle. A paused scheduler so resumes with results in hand after its successor has taken over.
func (r *run) interruptJobs() (err error) {
	r.noteTargets(allSites...)
	for range 12 {
		node := r.chooseNode(chooseItem(r, []string{"scheduler", "scheduler", "scheduler", "storage", "metadata"}))
		switch r.random.IntN(4) {
		case 0:
			err = errors.Join(err, r.killNodes(node.Name))
		case 1:
			err = errors.Join(err, r.cutRandomLinks())
		default:
			err = errors.Join(err, r.cluster.Pause(node.Name))
		}
		r.sleepBetween(10*time.Millisecond, chooseItem(r, []time.Duration{300 * time.Millisecond, 3 * time.Second}))
		err = errors.Join(err, r.cluster.Heal(r.ctx), r.restoreNodes(node.Name))
		r.sleepBetween(10*time.Millisecond, 500*time.Millisecond)
	}
	return err
}
