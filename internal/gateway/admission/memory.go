package admission

import (
	"context"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	maxMemoryBytes = 2 << 30
	// An account holds at most shareRatio times the memory that stays free: alone 3/4, and so it leaves some to the next.
	shareRatio = 3
	// MaxReservationBytes is the share of an account on an idle gateway.
	MaxReservationBytes = maxMemoryBytes / (shareRatio + 1) * shareRatio
	// minSpareBytes stays free of memory that only makes a request faster.
	minSpareBytes = maxMemoryBytes / 4 * 3
	// SmallBytes bounds the buffers of a small request. Those have an account of their own, whatever their purpose.
	SmallBytes = 64 << 10
	// minReservationBytes covers a connection's own buffers and stack.
	minReservationBytes = 16 << 10
	// A reservation is tried memoryAttemptCount times within memoryTimeout.
	memoryTimeout      = time.Second
	memoryAttemptCount = 50
)

// Purpose separates a user's accounts, so that transfers that stall cannot take the memory of that user's other requests.
type Purpose string

// The purposes, as an error message names them.
const (
	Uploads   Purpose = "uploads"
	Downloads Purpose = "downloads and copies"
	Documents Purpose = "listings and request documents"

	purposeSmall Purpose = "small requests"
)

type account struct {
	userID  uint64
	purpose Purpose
}

type reservation struct {
	account
	size int64
}

// memoryBudget shares memory by dynamic thresholds (Choudhury and Hahne), as switches share their packet buffers.
type memoryBudget struct {
	mutex     sync.Mutex
	freeBytes int64
	usedBytes map[account]int64
}

func newMemoryBudget(size int64) *memoryBudget {
	return &memoryBudget{freeBytes: size, usedBytes: map[account]int64{}}
}

// addUsage returns the account's new usage. The caller holds mutex.
func (b *memoryBudget) addUsage(owner account, size int64) int64 {
	b.freeBytes -= size
	used := b.usedBytes[owner] + size
	if b.usedBytes[owner] = used; used == 0 {
		delete(b.usedBytes, owner)
	}
	return used
}

// tryReplace also fails if less than minFreeBytes would stay free.
func (b *memoryBudget) tryReplace(previous, next reservation, minFreeBytes int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if previous.size > 0 {
		b.addUsage(previous.account, -previous.size)
	}
	if used := b.addUsage(next.account, next.size); used <= shareRatio*b.freeBytes && b.freeBytes >= minFreeBytes {
		return true
	}
	b.addUsage(next.account, -next.size)
	b.addUsage(previous.account, previous.size)
	return false
}

// replace keeps previous if it fails.
func (b *memoryBudget) replace(ctx context.Context, previous, next reservation) error {
	for attempt := 1; !b.tryReplace(previous, next, 0); attempt++ {
		if attempt == memoryAttemptCount || wait.Sleep(ctx, memoryTimeout/memoryAttemptCount) != nil {
			return rpc.Errorf(rpc.Overloaded, "the gateway is overloaded: this user's %s have used their share of its memory, and %d more bytes did not become free within %s",
				next.purpose, next.size-previous.size, memoryTimeout)
		}
	}
	return nil
}

func (b *memoryBudget) release(released reservation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addUsage(released.account, -released.size)
}
