package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// A node that only stores multiplies heartbeatInterval by one for each nodesPerIntervalFactor storage nodes, up to
	// maxIntervalFactor. Writers and schedulers notice its death through their own connections, and do not wait for the tracker.
	nodesPerIntervalFactor = 24
	maxIntervalFactor      = 4
	// nodesPerWatchFactor does the same for such a node's watchTiming, without a maximum.
	nodesPerWatchFactor = 100
	// leaveTimeout bounds the wait for the responses to a node's last heartbeat.
	leaveTimeout = 200 * time.Millisecond
)

// watchTiming sets how a member follows its source. Changes of the map and of liveness end a poll at
// once. wait bounds the age of the other status fields, and spacing coalesces a burst of changes.
type watchTiming struct{ wait, spacing time.Duration }

var (
	// The few gateways and schedulers place most of the data and all of the tasks.
	gatewayWatchTiming = watchTiming{wait: 400 * time.Millisecond, spacing: 5 * time.Millisecond}
	defaultWatchTiming = watchTiming{wait: 5 * time.Second, spacing: 50 * time.Millisecond}
)

// heartbeatSender is the state shared by a member's heartbeat and watch goroutines.
type heartbeatSender struct {
	wake          chan struct{}
	sourceChanged signal

	// sendMutex orders heartbeats, so that none follows the one that announces a shutdown.
	sendMutex     sync.Mutex
	statusSources []func(*clusterpb.NodeStatus)
	leaving       bool
	// delays run from the time at which a heartbeat was due to its first response: the node's stalls and its link.
	delays LatencyWindow
	pauses pauseCounter

	mutex    sync.Mutex
	selector sourceSelector
	// cancelWatch ends the poll in progress.
	cancelWatch context.CancelFunc
}

// AddStatusSource registers a function that fills in fields of each heartbeat. It must not block.
func (m *Member) AddStatusSource(fill func(*clusterpb.NodeStatus)) {
	m.heartbeats.sendMutex.Lock()
	defer m.heartbeats.sendMutex.Unlock()
	m.heartbeats.statusSources = append(m.heartbeats.statusSources, fill)
	wait.Notify(m.heartbeats.wake)
}

// Leave announces a shutdown, so that the node stops being live without a timeout. The member keeps following the map.
func (m *Member) Leave() {
	m.heartbeats.sendMutex.Lock()
	m.heartbeats.leaving = true
	m.heartbeats.sendMutex.Unlock()
	ctx, cancel := context.WithTimeout(m.ctx, leaveTimeout)
	defer cancel()
	responses, count := m.sendHeartbeats(1, time.Now())
	for range count {
		select {
		case <-responses:
		case <-ctx.Done():
		}
	}
}

// computeScaleFactor returns the factor by which this node stretches an interval in a large cluster.
func (m *Member) computeScaleFactor(nodesPerFactor int) time.Duration {
	if !slices.Equal(m.self.Roles, []clusterpb.Role{clusterpb.Role_ROLE_STORAGE}) {
		return 1
	}
	return time.Duration(max(1, len(m.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE))/nodesPerFactor))
}

func (m *Member) computeIntervalFactor() time.Duration {
	return min(m.computeScaleFactor(nodesPerIntervalFactor), maxIntervalFactor)
}

// computeAlignedDelay returns the time until the next multiple of interval since the
// member's creation, so that its periodic tasks share their wakeups.
func (m *Member) computeAlignedDelay(interval time.Duration) time.Duration {
	return interval - time.Since(m.creationTime)%interval
}

func (m *Member) runHeartbeats() {
	for dueTime := time.Now(); ; {
		intervalFactor := m.computeIntervalFactor()
		m.sendHeartbeats(uint32(intervalFactor), dueTime)
		dueTime = time.Now().Add(m.computeAlignedDelay(heartbeatInterval * intervalFactor))
		select {
		case <-time.After(time.Until(dueTime)):
			m.updateSelector((*sourceSelector).advanceRound)
		case <-m.heartbeats.wake:
			dueTime = time.Now()
		case <-m.ctx.Done():
			return
		}
	}
}

// sendHeartbeats starts count calls, each of which sends to completions when it ends.
func (m *Member) sendHeartbeats(intervalFactor uint32, dueTime time.Time) (completions <-chan struct{}, count int) {
	sender := &m.heartbeats
	sender.sendMutex.Lock()
	defer sender.sendMutex.Unlock()
	clusterMap := m.GetMap()
	heartbeat := &clusterpb.Heartbeat{Leaving: sender.leaving, IntervalFactor: intervalFactor}
	if m.isIdentityRegistered(clusterMap) {
		heartbeat.Status = &clusterpb.NodeStatus{Node: uint32(m.id), Incarnation: m.incarnation, UnreachableSite: m.GetUnreachableSite(m.id)}
		heartbeat.Status.HeartbeatDelayMilliseconds = sender.delays.GetMilliseconds()
		heartbeat.Status.ShortPauseCount = sender.pauses.getCount()
		for _, fill := range sender.statusSources {
			fill(heartbeat.Status)
		}
	}
	var targets []rpc.NodeID
	m.updateSelector(func(selector *sourceSelector) {
		selector.local, selector.remote = rankReplicas(m.GetTopology(), m.self)
		targets = selector.listTargets()
	})
	done := make(chan struct{}, len(targets))
	recordDelay := sync.OnceFunc(func() {
		sender.delays.RecordSince(dueTime)
		sender.pauses.recordResponse(dueTime)
	})
	for _, replica := range targets {
		heartbeatMethod.Start(m.transport, replica, heartbeat, func(response *clusterpb.HeartbeatResponse, err error) {
			if err == nil {
				recordDelay()
				m.updateSelector(func(selector *sourceSelector) {
					selector.recordResponse(replica, response.MapVersion, response.SilentSiteCount)
				})
			}
			done <- struct{}{}
		})
	}
	return done, len(targets)
}

// rankReplicas splits the control replicas by site. A replica ranks itself first, and
// other nodes spread evenly over the replicas of their site.
func rankReplicas(clusterMap *Map, self *clusterpb.Node) (local, remote []rpc.NodeID) {
	for _, replica := range clusterMap.GetReplicas(ControlGroup) {
		if clusterMap.GetNode(replica).GetSite() == self.Site {
			local = append(local, replica)
		} else {
			remote = append(remote, replica)
		}
	}
	if len(local) > 0 {
		first := slices.Index(local, rpc.NodeID(self.Id))
		if first < 0 {
			first = int(self.Id % uint32(len(local)))
		}
		local[0], local[first] = local[first], local[0]
	}
	return local, remote
}

// updateSelector applies an event, and restarts the watch if the source changes.
func (m *Member) updateSelector(update func(*sourceSelector)) {
	sender := &m.heartbeats
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	previous := sender.selector.source
	update(&sender.selector)
	if sender.selector.source != previous {
		if sender.cancelWatch != nil {
			sender.cancelWatch()
		}
		sender.sourceChanged.broadcast()
	}
}

// runWatch follows the map and the liveness table of the current source.
func (m *Member) runWatch() {
	sender, timing := &m.heartbeats, defaultWatchTiming
	if m.withCredentials {
		timing = gatewayWatchTiming
	}
	// In a large cluster the counters of all nodes are too many to send to all nodes with each urgent change.
	// counterCursor follows them in polls of their own, from counterTime on.
	var cursor, counterCursor *clusterpb.LivenessCursor
	var counterTime time.Time
	for m.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(m.ctx)
		var source rpc.NodeID
		sender.sourceChanged.waitUntil(m.ctx, func() bool {
			sender.mutex.Lock()
			defer sender.mutex.Unlock()
			source, sender.cancelWatch = sender.selector.source, nil
			if source != 0 {
				sender.cancelWatch = cancel
			}
			return source != 0
		})
		for ctx.Err() == nil {
			factor := m.computeScaleFactor(nodesPerWatchFactor)
			request := &clusterpb.WatchRequest{Map: m.buildCursor(), Liveness: counterCursor}
			if factor == 1 {
				request.WaitMilliseconds = uint32(timing.wait.Milliseconds())
			} else if remaining := time.Until(counterTime); remaining > 0 {
				request.Liveness, request.UrgentOnly, request.WaitMilliseconds = cursor, true, uint32(remaining.Milliseconds())
			}
			response, err := watchMethod.Call(ctx, m.transport, source, request)
			if err != nil {
				wait.Pause(ctx, retryInterval)
				continue
			}
			if cursor = response.Liveness.GetCursor(); !request.UrgentOnly {
				// The jitter spreads the nodes that joined together.
				interval := timing.wait * factor / 2
				counterCursor, counterTime = cursor, time.Now().Add(interval+rand.N(interval/4))
			}
			m.applyDeltas(response.Map, response.Liveness)
			if response.Map.GetIsOversized() {
				m.refreshes.joinNext()
				wait.Pause(ctx, retryInterval)
			}
			wait.Pause(ctx, timing.spacing*factor)
		}
		cancel()
	}
}
