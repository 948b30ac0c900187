package agent

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// heartbeatFixture is an agent that starts no attempt, and schedulers that renew each answered request.
type heartbeatFixture struct {
	*Agent
	// Both maps are guarded by the agent's mutex.
	responseTimes map[rpc.NodeID][]time.Time
	lastResponses map[string]*jobpb.ExchangeResponse
}

func newHeartbeatFixture(t *testing.T) *heartbeatFixture {
	a := &Agent{jobs: map[string]*jobState{}, storingCount: maxStoringCount, allocator: allocator{capacity: Resources{1000, 1 << 30, 1 << 30}}, ctx: t.Context()}
	t.Cleanup(func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, j := range a.jobs {
			j.closeSession()
		}
	})
	return &heartbeatFixture{a, map[rpc.NodeID][]time.Time{}, map[string]*jobpb.ExchangeResponse{}}
}

// queueTask opens a session with one attempt. Its responses are lost once isConnected returns false.
func (f *heartbeatFixture) queueTask(scheduler rpc.NodeID, id string, sharesHeartbeats bool, isConnected func() bool) {
	var reply func(*jobpb.ExchangeResponse, error)
	reply = func(response *jobpb.ExchangeResponse, err error) {
		if err == nil && isConnected() {
			f.responseTimes[scheduler], f.lastResponses[id] = append(f.responseTimes[scheduler], time.Now()), response
			go f.handleExchange(scheduler, &jobpb.ExchangeRequest{JobId: id, Session: 1, SharesHeartbeats: sharesHeartbeats}, reply)
		}
	}
	f.handleExchange(scheduler, &jobpb.ExchangeRequest{
		JobId: id, Session: 1, SharesHeartbeats: sharesHeartbeats,
		Plan: &jobpb.Plan{Id: id, Stages: []*jobpb.Stage{{}}}, Assignments: []*jobpb.Assignment{{Attempt: 1}},
	}, reply)
}

// countResponses waits for duration, and requires that the scheduler has had a heartbeat in each interval.
func (f *heartbeatFixture) countResponses(t *testing.T, scheduler rpc.NodeID, duration time.Duration) (count int) {
	previous := time.Now()
	time.Sleep(duration)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, next := range append(f.responseTimes[scheduler], time.Now()) {
		if !next.Before(previous) {
			require.LessOrEqual(t, next.Sub(previous), heartbeatInterval)
			previous, count = next, count+1
		}
	}
	return count - 1
}

func isAlwaysConnected() bool { return true }

func TestWaitingJobsShareOneHeartbeatForEachScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount, duration = 500, time.Minute
		f := newHeartbeatFixture(t)
		for number := range jobCount {
			f.queueTask(1, fmt.Sprint(number), true, isAlwaysConnected)
		}
		f.queueTask(2, "other scheduler", true, isAlwaysConnected)
		f.queueTask(3, "version 4, first", false, isAlwaysConnected)
		f.queueTask(3, "version 4, second", false, isAlwaysConnected)
		require.Less(t, f.countResponses(t, 1, duration), jobCount*int(2+duration/maxQuietHoldDuration))
		f.countResponses(t, 2, duration)
		require.GreaterOrEqual(t, f.countResponses(t, 3, duration), 2*int(duration/heartbeatInterval))

		f.mutex.Lock()
		f.fault = "the disk is full"
		f.mutex.Unlock()
		f.countResponses(t, 1, heartbeatInterval)
		for id, response := range f.lastResponses {
			require.Equal(t, f.fault, response.Fault, id)
		}
	})
}

func TestRestartedSchedulerGetsHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, restartTime := newHeartbeatFixture(t), time.Now().Add(3*time.Second)
		for number := range 100 {
			f.queueTask(1, fmt.Sprint(number), true, func() bool { return time.Now().Before(restartTime) })
		}
		time.Sleep(time.Until(restartTime))
		f.queueTask(1, "after the restart", true, isAlwaysConnected)
		f.countResponses(t, 1, 2*maxQuietHoldDuration)
	})
}
