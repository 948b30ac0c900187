package rpc

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/wait"
)

// Silence is counted in monitor ticks and not by the clock, so a process that
// was paused does not blame its peers when it resumes.
const (
	monitorInterval = 50 * time.Millisecond
	// A ping follows this many silent ticks after a send. Most calls are answered
	// sooner, so a connection with sparse traffic carries no pings.
	replyTicks = 2
	// longCallTicks separates the pings while only calls that have outlasted a ping are pending.
	longCallTicks = 10
	// keepAliveTicks keeps the path to an idle peer warm: a large network forgets one after 30 s of silence.
	keepAliveTicks = 360
	// maxSleepTicks separates the checks while no call is pending. The keep-alive pings of one check share a wakeup.
	maxSleepTicks = 60
	// These count from an unanswered ping.
	suspectTicks     = 3
	failureTicks     = 60
	bulkFailureTicks = 120
	// dialSuspectTicks allows for the three round trips of a handshake.
	dialSuspectTicks = 10
)

// liveness is a connection's evidence about its peer.
type liveness struct {
	suspect atomic.Bool
	// sent is set by every frame, and sentOneWay by one that gets no reply.
	sent, sentOneWay atomic.Bool

	// Owned by the monitor.
	lastReadCount uint64
	idleTicks     int
	// Each is zero unless it counts: from a send that may be unanswered, and from an unanswered ping.
	sendTicks, pingTicks int
}

// noteSend makes the monitor expect a sign of life. It costs two loads on a busy connection.
func (c *outboundConnection) noteSend(oneWay bool) {
	if oneWay && !c.sentOneWay.Load() {
		c.sentOneWay.Store(true)
	}
	if !c.sent.Load() {
		c.sent.Store(true)
		c.peer.transport.wakeMonitor()
	}
}

func (t *Transport) wakeMonitor() { wait.Notify(t.monitorWakeups) }

// monitorConnections sleeps until a connection needs a check or sends.
func (t *Transport) monitorConnections() {
	for sleepTicks := 1; t.ctx.Err() == nil; {
		tickCount := 1
		if sleepTicks == 1 {
			time.Sleep(monitorInterval)
		} else {
			// These ticks only make pings due, so they may be counted by the clock.
			startTime := time.Now()
			select {
			case <-t.monitorWakeups:
				time.Sleep(monitorInterval)
			case <-time.After(time.Duration(sleepTicks) * monitorInterval):
			}
			tickCount = int(time.Since(startTime).Round(monitorInterval) / monitorInterval)
		}
		select {
		case <-t.monitorWakeups: // The pass below sees its cause.
		default:
		}
		sleepTicks = maxSleepTicks
		t.outbound.Range(func(connection, _ any) bool {
			sleepTicks = min(sleepTicks, connection.(*outboundConnection).checkLiveness(tickCount))
			return true
		})
	}
}

// checkLiveness accounts for tickCount ticks, and returns the ticks until the connection needs its next check.
func (c *outboundConnection) checkLiveness(tickCount int) (sleepTicks int) {
	stream := c.stream.Load()
	if stream == nil {
		if c.idleTicks++; c.idleTicks == dialSuspectTicks {
			c.suspect.Store(true)
		}
		return 1
	}
	c.idleTicks += tickCount
	if readCount := stream.socket.readCount.Load(); readCount != c.lastReadCount {
		c.lastReadCount, c.idleTicks, c.sendTicks, c.pingTicks = readCount, 0, 0, 0
		c.suspect.Store(false)
	}
	if c.pingTicks > 0 {
		c.checkPing()
		return 1
	}
	hasCalls := c.hasMonitoredCalls()
	if sent := c.sent.Swap(false); sent || c.sendTicks > 0 {
		c.sendTicks++
	}
	if !hasCalls && !c.sentOneWay.Load() {
		c.sendTicks = 0
	}
	if c.sendTicks >= replyTicks || c.idleTicks >= keepAliveTicks || hasCalls && c.sendTicks == 0 && c.idleTicks >= longCallTicks {
		c.sentOneWay.Store(false)
		c.sendTicks, c.pingTicks = 0, 1
		_ = c.queue.enqueueFrame(frameHeader{kind: pingFrame}, &Empty{}) // exempt from the queue's bound
	}
	switch {
	case c.sendTicks > 0 || c.pingTicks > 0:
		return 1
	case hasCalls:
		return longCallTicks
	default:
		return maxSleepTicks
	}
}

func (c *outboundConnection) checkPing() {
	limit := failureTicks
	if c.class == Bulk {
		limit = bulkFailureTicks
	}
	c.suspect.Store(c.pingTicks >= suspectTicks)
	if c.pingTicks >= limit {
		c.cancel(fmt.Errorf("no reply for %s", time.Duration(limit)*monitorInterval))
	}
	c.pingTicks++
}
