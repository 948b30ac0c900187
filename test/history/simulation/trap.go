package simulation

import (
	"context"
	"sync"

	"github.com/mobula-store/mobula/test/history/soak"
)

// trap holds the first request that isMatch accepts.
type trap struct {
	mutex sync.Mutex
	// isMatch is nil unless InterceptRequest waits.
	isMatch func(request any) bool
	caught  chan *soak.InterceptedRequest
}

// InterceptRequest implements soak.Interceptor.
func (c *Cluster) InterceptRequest(ctx context.Context, isMatch func(request any) bool) (*soak.InterceptedRequest, error) {
	t, caught := &c.network.trap, make(chan *soak.InterceptedRequest, 1)
	t.mutex.Lock()
	t.isMatch, t.caught = isMatch, caught
	t.mutex.Unlock()
	select {
	case request := <-caught:
		return request, nil
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isMatch == nil {
		return <-caught, nil
	}
	t.isMatch = nil
	return nil, ctx.Err()
}

// holdIfMatch blocks until a caught request is released or its receiver dies.
func (t *trap) holdIfMatch(sender, receiver *host, request any) {
	t.mutex.Lock()
	if t.isMatch == nil || !t.isMatch(request) {
		t.mutex.Unlock()
		return
	}
	held, release := context.WithCancel(receiver.ctx)
	t.isMatch = nil
	t.caught <- &soak.InterceptedRequest{Sender: sender.Node, Receiver: receiver.Node, Request: request, Release: release}
	t.mutex.Unlock()
	<-held.Done()
}
