package simulation

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// chunk is the bytes of one Write. A chunk without data ends the stream.
type chunk struct {
	data    []byte
	arrival time.Time
}

// connection is one end of a stream, and an rpc.SimulatedConn. It has no goroutine: a writer
// queues a chunk at the other end and sets its timer, so a message costs one wake-up.
type connection struct {
	network     *network
	self, peer  *host
	opposite    *connection
	stopClosing func() bool

	mutex        sync.Mutex
	inbox        []chunk
	timer        *time.Timer
	readDeadline time.Time
	isClosed     bool
}

// connectHosts returns both ends of a new stream. Each closes when its host dies.
func (n *network) connectHosts(from, to *host) (client, server *connection) {
	client, server = &connection{network: n, self: from, peer: to}, &connection{network: n, self: to, peer: from}
	client.opposite, server.opposite = server, client
	client.timer, server.timer = time.NewTimer(0), time.NewTimer(0)
	for _, c := range []*connection{client, server} {
		c.mutex.Lock()
		c.stopClosing = context.AfterFunc(c.self.ctx, func() { _ = c.Close() })
		c.mutex.Unlock()
	}
	return client, server
}

func (c *connection) Read(buffer []byte) (int, error) {
	for {
		count, cut, err := c.takeBytes(buffer)
		switch {
		case count > 0 || err != nil || len(buffer) == 0:
			if c.self.Site != clientSite && c.peer.Site != clientSite {
				c.network.links.WaitForBandwidth(c.self.ctx, c.peer.Endpoint, c.self.Endpoint, count)
			}
			return count, err
		case cut == nil:
			<-c.timer.C
		default:
			select {
			case <-c.timer.C:
			case <-cut:
			}
		}
	}
}

// takeBytes sets the timer if it has no bytes. It returns cut if they have arrived and are held.
func (c *connection) takeBytes(buffer []byte) (count int, cut <-chan struct{}, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, wakeTime := time.Now(), c.readDeadline
	switch {
	case c.isClosed:
		return 0, nil, net.ErrClosed
	case !wakeTime.IsZero() && !now.Before(wakeTime):
		return 0, nil, os.ErrDeadlineExceeded
	case len(c.inbox) == 0:
	case now.Before(c.inbox[0].arrival):
		wakeTime = c.getWakeTime()
	default:
		// A cut also holds the end of the stream.
		if cut = c.network.getCut(c.peer, c.self); cut != nil {
			break
		}
		next := &c.inbox[0]
		if next.data == nil {
			return 0, nil, io.EOF
		}
		count = copy(buffer, next.data)
		if next.data = next.data[count:]; len(next.data) == 0 {
			c.inbox = append(c.inbox[:0], c.inbox[1:]...)
		}
		return count, nil, nil
	}
	if !wakeTime.IsZero() {
		c.timer.Reset(wakeTime.Sub(now))
	}
	return 0, cut, nil
}

// getWakeTime returns the earlier of the deadline and the next arrival. It runs under the mutex.
func (c *connection) getWakeTime() time.Time {
	if arrival := c.inbox[0].arrival; c.readDeadline.IsZero() || arrival.Before(c.readDeadline) {
		return arrival
	}
	return c.readDeadline
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	isClosed := c.isClosed
	c.mutex.Unlock()
	if isClosed || c.self.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	if len(data) > 0 {
		c.opposite.receiveChunk(bytes.Clone(data))
	}
	return len(data), nil
}

func (c *connection) receiveChunk(data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	delay := c.network.drawDelay(c.peer, c.self)
	if compute := c.network.computeExtraDelay; compute != nil {
		delay += compute(c.peer, c.self, len(data))
	}
	if c.inbox = append(c.inbox, chunk{data, time.Now().Add(delay)}); len(c.inbox) == 1 {
		c.timer.Reset(time.Until(c.getWakeTime()))
	}
}

func (c *connection) Close() error {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed, c.inbox = true, nil
	c.timer.Reset(0)
	c.stopClosing()
	c.mutex.Unlock()
	if !wasClosed {
		c.opposite.receiveChunk(nil)
	}
	return nil
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	c.timer.Reset(0)
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline has no effect, because Write never blocks.
func (*connection) SetWriteDeadline(time.Time) error { return nil }

func (c *connection) LocalAddr() net.Addr { return newAddress(c.self.Node) }

func (c *connection) RemoteAddr() net.Addr { return newAddress(c.peer.Node) }

func (c *connection) IsPeerControlPlane() bool { return c.peer.isControlPlane }

func (c *connection) ObserveRequest(request any) {
	if observe := c.network.observeRequest; observe != nil {
		observe(request)
	}
	c.network.trap.holdIfMatch(c.peer, c.self, request)
}
