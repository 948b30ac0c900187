package object

import (
	"context"
	"sync"
	"time"
)

// lazyTimeout is context.WithDeadline for a step that normally never asks whether it has ended. Until it does,
// there is no timer, no channel and no entry in the parent.
type lazyTimeout struct {
	parent   context.Context
	deadline time.Time

	mutex sync.Mutex
	// started and cancelStarted are nil until the first call of ensureStarted.
	started       context.Context
	cancelStarted context.CancelFunc
	isCancelled   bool
}

// newLazyStepTimeout is WithStepTimeout. The caller must call cancel.
func newLazyStepTimeout(ctx context.Context) *lazyTimeout {
	return &lazyTimeout{parent: ctx, deadline: time.Now().Add(getStepTimeout(ctx))}
}

func (c *lazyTimeout) ensureStarted() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.started == nil {
		if c.started, c.cancelStarted = context.WithDeadline(c.parent, c.deadline); c.isCancelled {
			c.cancelStarted()
		}
	}
	return c.started
}

func (c *lazyTimeout) cancel() {
	c.mutex.Lock()
	c.isCancelled = true
	cancelStarted := c.cancelStarted
	c.mutex.Unlock()
	if cancelStarted != nil {
		cancelStarted()
	}
}

func (c *lazyTimeout) Deadline() (time.Time, bool) { return c.ensureStarted().Deadline() }
func (c *lazyTimeout) Done() <-chan struct{}       { return c.ensureStarted().Done() }
func (c *lazyTimeout) Err() error                  { return c.ensureStarted().Err() }

// Value prefers started, through which package context attaches a child without a goroutine.
func (c *lazyTimeout) Value(key any) any {
	c.mutex.Lock()
	source := c.started
	c.mutex.Unlock()
	if source == nil {
		source = c.parent
	}
	return source.Value(key)
}
