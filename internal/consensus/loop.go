package consensus

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/consensus/wal"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	tickInterval = 50 * time.Millisecond
	// maxQueuedPackets bounds the received packets that await the loop. Further ones are dropped.
	maxQueuedPackets = 1 << 16
	// packetTargetBytes is the size above which a packet is sent before the end of the iteration.
	packetTargetBytes = 4 << 20
)

var packetMethod = rpc.NewMethod[consensuspb.Packet, rpc.Empty]("consensus.packet", rpc.Control).Duplex()

// eventLoop drives all replicas of a host. Other goroutines use only post, call, receivePacket and receiveShutdownRecord.
type eventLoop struct {
	host          *Host
	events        *wait.Queue[func()]
	queuedPackets atomic.Int64
	stopping      chan struct{}
	goroutines    sync.WaitGroup

	// now advances by tickInterval at each tick.
	now time.Duration
	// clock is read after the events of this iteration have arrived, and before it sends anything.
	clock bootTime
	// wallOffset is the wall clock less clock. See readClocks.
	wallOffset time.Duration
	dataSites  []string
	// These come from Config.GetRouteHealth.
	missesSite, hasLostRoute bool
	replicas                 map[GroupID]*replica
	logs                     map[GroupID]*memoryLog
	// active lists the replicas that had an event in this iteration, and awaitingSend those of the iterations since the last send.
	active, awaitingSend []*replica
	outboxes             map[rpc.NodeID]*outbox
	logWriter
	loopPacer
	hostHealth
}

// outbox is the packet under construction for one node.
type outbox struct {
	packet    consensuspb.Packet
	peers     []*peer
	byteCount int
	urgency   urgency
}

// urgency says when a packet leaves at the latest. Its most urgent content decides.
type urgency uint8

const (
	// sendAtHeartbeat shares the packet of this host's own heartbeats.
	sendAtHeartbeat urgency = iota
	sendAtTick
	// sendAtSync is the next iteration with isSending; see pacing.go.
	sendAtSync
	// sendNow is the end of this iteration.
	sendNow
)

func newEventLoop(host *Host) *eventLoop {
	return &eventLoop{
		host: host, events: wait.NewQueue[func()](), stopping: make(chan struct{}), loopPacer: newLoopPacer(host.config.PacedByteRate),
		replicas: map[GroupID]*replica{}, logs: map[GroupID]*memoryLog{}, outboxes: map[rpc.NodeID]*outbox{},
		hostHealth: hostHealth{peerHealth: map[rpc.NodeID]peerHealth{}},
	}
}

func (l *eventLoop) start(log *wal.Log) {
	l.wal, l.writeRequests = log, wait.NewQueue[writeRequest]()
	l.goroutines.Go(l.runLogWriter)
	l.goroutines.Go(l.run)
}

func (l *eventLoop) stop() error {
	close(l.stopping)
	l.goroutines.Wait()
	return l.wal.Close()
}

// post runs event on the loop.
func (l *eventLoop) post(event func()) { l.events.Push(event) }

// call runs event on the loop, which must be running, and waits for it.
func (l *eventLoop) call(event func()) {
	done := make(chan struct{})
	l.post(func() {
		event()
		close(done)
	})
	<-done
}

func (l *eventLoop) run() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var events, pacedEvents []func()
	for {
		cause := triggerEvent
		select {
		case <-l.events.Ready:
		case <-l.getReadyChannel():
		case <-l.cycleTimer.C:
			cause = triggerCycleEnd
		case <-l.synced:
			cause = triggerSync
		case dueTime := <-ticker.C:
			cause = triggerTick
			l.tickHealth(dueTime)
		case <-l.stopping:
			return
		}
		wait.ClearNotification(l.events.Ready)
		events, pacedEvents = l.events.Drain(events), l.beginIteration(cause, pacedEvents)
		events = append(events, pacedEvents...)
		l.readClocks()
		l.dataSites = l.host.config.DataSites()
		for _, event := range events {
			event()
		}
		// Queued heartbeats come first, so that a delay of this loop starts no election.
		if cause == triggerTick {
			l.now += tickInterval
			l.updateByteRate()
			l.updateRouteHealth()
			for _, r := range l.replicas {
				r.tick()
			}
		}
		l.advanceReplicas()
		if l.isWriting {
			l.submitWrites()
		}
		l.endIteration(l.pendingWriteCount > 0)
		l.host.config.Transport.SendTogether(func() {
			l.sendPackets(cause == triggerTick)
			l.finishReplicas()
		})
	}
}

func (l *eventLoop) updateRouteHealth() {
	if getHealth := l.host.config.GetRouteHealth; getHealth != nil {
		reachesAllSites, hasLostRoute := getHealth()
		l.missesSite, l.hasLostRoute = !reachesAllSites, hasLostRoute
	}
}

func (l *eventLoop) advanceReplicas() {
	if l.isSending {
		for _, r := range l.awaitingSend {
			r.activate()
		}
		clear(l.awaitingSend)
		l.awaitingSend = l.awaitingSend[:0]
	} else {
		l.awaitingSend = append(l.awaitingSend, l.active...)
	}
	for _, r := range l.active {
		r.advance()
	}
}

// finishReplicas answers the proposals of all replicas together, so that the replies to one node share a packet.
func (l *eventLoop) finishReplicas() {
	for _, r := range l.active {
		r.completeProposals()
		r.isActive = false
	}
	clear(l.active)
	l.active = l.active[:0]
}

func (l *eventLoop) sendPackets(isTick bool) {
	minUrgency := sendNow
	switch {
	case isTick && l.now%heartbeatInterval == 0:
		minUrgency = sendAtHeartbeat
	case isTick:
		minUrgency = sendAtTick
	case l.isSending:
		minUrgency = sendAtSync
	}
	for node, outbox := range l.outboxes {
		if outbox.urgency >= minUrgency {
			l.sendPacket(node, outbox)
		}
	}
}

func (l *eventLoop) receivePacket(from rpc.NodeID, packet *consensuspb.Packet, _ func(*rpc.Empty, error)) {
	if l.queuedPackets.Load() >= maxQueuedPackets {
		return
	}
	l.host.config.Budget.RecordPeerSpareRate(uint32(from), packet.SpareCreditRate)
	l.queuedPackets.Add(1)
	l.pacedEvents.Push(func() {
		l.queuedPackets.Add(-1)
		l.receiveHealth(from, packet)
		for _, envelope := range packet.Envelopes {
			l.dispatchEnvelope(from, envelope)
		}
	})
}

func (l *eventLoop) dispatchEnvelope(from rpc.NodeID, envelope *consensuspb.Envelope) {
	if r := l.replicas[GroupID(envelope.Group)]; r != nil && r.admitEnvelope(from, envelope) {
		r.receiveEnvelope(from, envelope)
	}
}

// reserveEnvelope returns the envelope for p in the next packet, with room for byteCount more bytes.
func (l *eventLoop) reserveEnvelope(p *peer, byteCount int, urgency urgency) *consensuspb.Envelope {
	box := l.outboxes[p.id]
	if box == nil {
		box = &outbox{}
		l.outboxes[p.id] = box
	}
	if box.byteCount+byteCount > packetTargetBytes {
		l.sendPacket(p.id, box)
	}
	box.byteCount += byteCount
	box.urgency = max(box.urgency, urgency)
	if p.envelope == nil {
		p.envelope = &consensuspb.Envelope{}
		box.packet.Envelopes, box.peers = append(box.packet.Envelopes, p.envelope), append(box.peers, p)
	}
	return p.envelope
}

func (l *eventLoop) sendPacket(node rpc.NodeID, box *outbox) {
	if len(box.peers) == 0 {
		return
	}
	for _, p := range box.peers {
		p.sealEnvelope(p.envelope)
		p.envelope = nil
	}
	box.packet.SpareCreditRate = l.getReportedSpareRate()
	box.packet.LateTickCount, box.packet.IsSlow = l.countLateTicks(), l.isHostSlow(l.host.self.ID)
	// Raft, proposals, reads and probes all recover from a lost packet.
	packetCount.Add(1)
	_ = packetMethod.Send(l.host.config.Transport, node, &box.packet)
	clear(box.packet.Envelopes)
	clear(box.peers)
	box.packet.Envelopes, box.peers, box.byteCount, box.urgency = box.packet.Envelopes[:0], box.peers[:0], 0, sendAtHeartbeat
}
