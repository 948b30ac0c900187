package agent

// A job that only waits on this node has nothing to report, and there may be thousands. Their requests are held longer,
// and each scheduler gets one heartbeat for all of them. See journal/bugs/n836-heartbeats-of-many-jobs.md.

import (
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

// maxQuietHoldDuration bounds the age of a waiting job's quotas, and the delay with which a lost end of the job is noticed.
const maxQuietHoldDuration = 10 * time.Second

// sessionHeartbeat is the part of a jobState that decides how long its request is held.
type sessionHeartbeat struct {
	// scheduler is zero unless it shares heartbeats.
	scheduler rpc.NodeID
	// wasQuiet describes the session at its last response.
	wasQuiet bool
	// quietSince is when the held request arrived, if the session was quiet then. It is zero otherwise.
	quietSince time.Time
}

// isQuiet reports whether all of the job's attempts are queued, and a response would have nothing but that to say.
func (a *Agent) isQuiet(j *jobState) bool {
	hasActivity := j.runningCount+len(j.outcomes)+len(j.started)+len(j.retained) > 0 || j.isPreparing()
	return !hasActivity && len(j.queue) > 0 && len(j.attempts) == len(j.queue) && a.fault == ""
}

// extendQuietHold follows the arrival of the held request. The caller holds the mutex.
func (a *Agent) extendQuietHold(j *jobState) {
	if j.heartbeat.scheduler == 0 || !j.heartbeat.wasQuiet || !a.isQuiet(j) {
		return
	}
	j.heartbeat.quietSince, j.responseDeadline = j.lastContact, j.lastContact.Add(maxQuietHoldDuration)
	j.responseTimer.Reset(maxQuietHoldDuration)
	if !a.hasHeartbeatTimer {
		a.startHeartbeatTimer()
	}
}

func (a *Agent) startHeartbeatTimer() {
	a.hasHeartbeatTimer = true
	time.AfterFunc(heartbeatInterval, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.hasHeartbeatTimer = false
		a.sendHeartbeats()
	})
}

// sendHeartbeats answers the sessions that are no longer quiet, and for each scheduler the newest request of the others.
// An older one may belong to a connection that has closed.
func (a *Agent) sendHeartbeats() {
	a.startAttempts() // Some admissions depend only on the time.
	newestByScheduler, now := map[rpc.NodeID]*jobState{}, time.Now()
	for _, j := range a.jobs {
		switch heartbeat := j.heartbeat; {
		case heartbeat.quietSince.IsZero():
		case !a.isQuiet(j):
			a.sendResponse(j)
		default:
			j.lastContact = now // The scheduler owes this session no request.
			if newest := newestByScheduler[heartbeat.scheduler]; newest == nil || heartbeat.quietSince.After(newest.heartbeat.quietSince) {
				newestByScheduler[heartbeat.scheduler] = j
			}
		}
	}
	for _, j := range newestByScheduler {
		a.sendResponse(j)
	}
	if len(newestByScheduler) > 0 {
		a.startHeartbeatTimer()
	}
}
