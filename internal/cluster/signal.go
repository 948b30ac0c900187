package cluster

import (
	"context"
	"sync"
)

// signal wakes any number of waiters. The zero value is ready to use.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// watch returns a channel that the next broadcast closes.
func (s *signal) watch() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// waitUntil evaluates condition now and after each broadcast. It returns false if ctx ends first.
func (s *signal) waitUntil(ctx context.Context, condition func() bool) bool {
	for {
		changed := s.watch()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
