package rpc

// On a narrow link a ping waits behind the frames that precede it, for longer than the silence after which a connection is closed.
// So the receiver of a frame that arrives slowly sends pongs of its own accord. They also tell the sender that the link is the limit.

import (
	"cmp"
	"io"
	"time"
)

const (
	// progressInterval separates these pongs. It is below the silence that makes a peer suspect.
	progressInterval = 200 * time.Millisecond
	// progressCallID marks them. Version 4 takes them for the replies to its pings.
	progressCallID = 1
)

// progressReader reads the payload of one frame.
type progressReader struct {
	source         io.Reader
	reportProgress func()
	reportTime     time.Time
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if count > 0 && time.Since(r.reportTime) >= progressInterval {
		r.reportTime = time.Now()
		r.reportProgress()
	}
	return count, err
}

func (c *inboundConnection) sendProgress() {
	_ = c.queue.enqueueFrame(frameHeader{kind: pongFrame, callID: progressCallID}, &Empty{}) // exempt from the queue's bound
}

func (p *peerState) recordBacklog() {
	now := time.Now()
	p.backlogTime.Store(&now)
	p.transport.backlogTime.Store(&now)
}

// GetBacklogTime returns when id last reported a Bulk request of this node that was arriving slowly, or the zero time.
func (t *Transport) GetBacklogTime(id NodeID) time.Time {
	if state := t.getPeerState(id); state != nil {
		return *cmp.Or(state.backlogTime.Load(), &time.Time{})
	}
	return time.Time{}
}

// GetLatestBacklogTime is the latest GetBacklogTime of all peers.
func (t *Transport) GetLatestBacklogTime() time.Time {
	return *cmp.Or(t.backlogTime.Load(), &time.Time{})
}
