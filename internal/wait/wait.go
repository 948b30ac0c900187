// Package wait holds the primitives with which goroutines sleep and wake each other.
package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the error of ctx if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Pause is Sleep for a caller that checks ctx itself.
func Pause(ctx context.Context, duration time.Duration) { _ = Sleep(ctx, duration) }

// Notify wakes the goroutine that receives from wake, a channel of capacity 1. It never blocks:
// notifications that have not been received yet merge into one.
func Notify(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// ClearNotification drops a notification that has not been received yet. It never blocks.
func ClearNotification(wake <-chan struct{}) {
	select {
	case <-wake:
	default:
	}
}

// IsClosed reports, without blocking, whether signal is closed. Nothing may send on signal.
func IsClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
