package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// usagePollInterval separates the background reads of the shards' counters.
	usagePollInterval = time.Second
	// maxUsageAge is the greatest age of counters that admit a write.
	maxUsageAge = 5 * time.Second
	// reservationTimeout bounds the wait of a write that fits only without the writes in progress.
	reservationTimeout = 3 * time.Second
)

// ErrQuotaExceeded means that a write would exceed the storage quota of its bucket's owner.
var ErrQuotaExceeded = errors.New("storage quota exceeded")

// ErrQuotaReserved is transient. The write would fit into the quota without the writes in progress.
var ErrQuotaReserved = rpc.Errorf(rpc.NotReady, "writes in progress have reserved the rest of the storage quota")

// usageTracker estimates each owner's bytes as the shards' last counters plus this node's writes since.
// It admits a write from memory, and refuses one only on counters read after the write arrived.
type usageTracker struct {
	mutex sync.Mutex
	// readAt is when the read of storedBytes began.
	readAt      time.Time
	storedBytes map[uint64]int64
	// byOwner is the result of that read.
	byOwner map[uint64]OwnerUsage
	// reservedBytes are writes in progress. finishedBytes ended after the latest read
	// began, and unreadBytes before it, if that read has not succeeded yet.
	reservedBytes, finishedBytes, unreadBytes map[uint64]int64
	// reading holds a token during a read.
	reading chan struct{}
}

func newUsageTracker() *usageTracker {
	return &usageTracker{reservedBytes: map[uint64]int64{}, finishedBytes: map[uint64]int64{}, unreadBytes: map[uint64]int64{}, reading: make(chan struct{}, 1)}
}

// getUsedBytes requires the mutex.
func (t *usageTracker) getUsedBytes(ownerID uint64) int64 {
	return t.storedBytes[ownerID] + t.reservedBytes[ownerID] + t.finishedBytes[ownerID] + t.unreadBytes[ownerID]
}

// getCertainBytes omits the writes that may still fail, and the parts that await their removal. It requires the mutex.
func (t *usageTracker) getCertainBytes(ownerID uint64) int64 {
	return t.storedBytes[ownerID] - t.byOwner[ownerID].UncertainPartBytes - t.byOwner[ownerID].StagedBytes
}

// OwnerUsage is what one user stores.
type OwnerUsage struct {
	metadata.Usage
	// IntermediateBytes are the hidden objects of the user's jobs. They never make a write fail; see job.EvictIntermediates.
	IntermediateBytes int64
}

// GetUsageByOwner reads the shards' counters, and sums them over the buckets of each user, including deleted ones.
func (s *Service) GetUsageByOwner(ctx context.Context) (map[uint64]OwnerUsage, error) {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	byBucket, _, err := s.Metadata.GetUsage(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the storage usage: %w", err)
	}
	clusterMap, byOwner := s.Member.GetMap(), map[uint64]OwnerUsage{}
	for id, usage := range byBucket {
		if userID := cluster.GetIntermediateUser(id); userID != 0 {
			byOwner[userID] = OwnerUsage{byOwner[userID].Usage, usage.GetTotalBytes()}
		} else if ownerID := cmp.Or(clusterMap.GetBucketByID(id).GetOwnerId(), usage.DeletedOwnerID); ownerID != 0 {
			byOwner[ownerID] = OwnerUsage{byOwner[ownerID].Add(usage), byOwner[ownerID].IntermediateBytes}
		}
	}
	return byOwner, nil
}

// RefreshUsage returns once the estimates rest on a read that began after the call. Concurrent calls share one.
func (s *Service) RefreshUsage(ctx context.Context) error {
	t, calledAt := s.usage, time.Now()
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	select {
	case t.reading <- struct{}{}:
		defer func() { <-t.reading }()
	case <-ctx.Done():
		return fmt.Errorf("read the storage usage: %w", ctx.Err())
	}
	t.mutex.Lock()
	if t.readAt.After(calledAt) {
		t.mutex.Unlock()
		return nil
	}
	for ownerID, size := range t.finishedBytes {
		t.unreadBytes[ownerID] += size
	}
	clear(t.finishedBytes)
	startedAt := time.Now()
	t.mutex.Unlock()

	byOwner, err := s.GetUsageByOwner(ctx)
	if err != nil {
		return err
	}
	storedBytes := make(map[uint64]int64, len(byOwner))
	for ownerID, usage := range byOwner {
		storedBytes[ownerID] = usage.GetTotalBytes()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readAt, t.storedBytes, t.byOwner = startedAt, storedBytes, byOwner
	clear(t.unreadBytes)
	return nil
}

// StartUsagePolling keeps the estimates recent while any user has a quota, until stop is called.
func (s *Service) StartUsagePolling() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var polling sync.WaitGroup
	polling.Go(func() {
		for ctx.Err() == nil && s.Member.WaitUntil(ctx, func() bool { return s.Member.GetMap().HasQuotas() }) {
			_ = s.RefreshUsage(ctx) // A write that finds old counters reads them itself, and reports the error.
			wait.Pause(ctx, usagePollInterval)
		}
	})
	return func() { cancel(); polling.Wait() }
}

// EstimateUsedBytes returns the bytes that an owner certainly stored when the counters were last read, and that time.
func (s *Service) EstimateUsedBytes(ownerID uint64) (usedBytes int64, readAt time.Time) {
	s.usage.mutex.Lock()
	defer s.usage.mutex.Unlock()
	return s.usage.getCertainBytes(ownerID), s.usage.readAt
}

// EstimateIntermediateBytes returns the hidden objects of a user's jobs at the last read of the counters.
func (s *Service) EstimateIntermediateBytes(userID uint64) (usedBytes int64, readAt time.Time) {
	s.usage.mutex.Lock()
	defer s.usage.mutex.Unlock()
	return s.usage.byOwner[userID].IntermediateBytes, s.usage.readAt
}

// QuotaReservation is the share of a quota that one write in progress holds. The zero value holds nothing.
type QuotaReservation struct {
	ownerID uint64
	size    int64
}

// ReserveQuota reserves size bytes of a bucket owner's quota. It fails with ErrQuotaExceeded only if the stored bytes alone leave no room.
func (s *Service) ReserveQuota(ctx context.Context, ownerID uint64, size int64) (QuotaReservation, error) {
	return s.reserveQuota(ctx, ownerID, size, reservationTimeout)
}

// TryReserveQuota is ReserveQuota for a caller that may hold other reservations. It returns ErrQuotaReserved without waiting for them.
func (s *Service) TryReserveQuota(ctx context.Context, ownerID uint64, size int64) (QuotaReservation, error) {
	return s.reserveQuota(ctx, ownerID, size, 0)
}

func (s *Service) reserveQuota(ctx context.Context, ownerID uint64, size int64, timeout time.Duration) (QuotaReservation, error) {
	var backoff retry.Backoff
	for isFresh, startTime := false, time.Now(); ; isFresh = true {
		clusterMap := s.Member.GetMap()
		limit, isLimited := clusterMap.GetStorageQuota(ownerID)
		if !isLimited || size <= 0 {
			return QuotaReservation{}, nil
		}
		t := s.usage
		t.mutex.Lock()
		usedBytes, storedBytes := t.getUsedBytes(ownerID), t.getCertainBytes(ownerID)
		isAdmitted := size <= limit-usedBytes && (isFresh || time.Since(t.readAt) <= maxUsageAge)
		if isAdmitted {
			t.reservedBytes[ownerID] += size
		}
		t.mutex.Unlock()
		if isAdmitted {
			return QuotaReservation{ownerID, size}, nil
		}
		if isFresh && size > limit-storedBytes {
			return QuotaReservation{}, fmt.Errorf("%w: the write has %s, and %s", ErrQuotaExceeded, humanize.IBytes(uint64(size)), DescribeStorageQuota(clusterMap, ownerID, storedBytes))
		}
		// The other writes may fail, or be in the counters already. The parts of a removed upload are about to be unlinked.
		if isFresh && (time.Since(startTime) >= timeout || backoff.Wait(ctx) != nil) {
			return QuotaReservation{}, fmt.Errorf("%w of %s", ErrQuotaReserved, clusterMap.GetUser(ownerID).GetName())
		}
		// The quota may have been raised, or objects deleted, just now.
		if _, err := s.RefreshMap(ctx); err != nil {
			return QuotaReservation{}, err
		}
		if err := s.RefreshUsage(ctx); err != nil {
			return QuotaReservation{}, err
		}
	}
}

// ReleaseQuota ends a reservation. Its bytes count as stored until the next read of the counters, whatever the write's outcome.
func (s *Service) ReleaseQuota(reservation QuotaReservation) {
	if reservation.size == 0 {
		return
	}
	s.usage.mutex.Lock()
	defer s.usage.mutex.Unlock()
	s.usage.reservedBytes[reservation.ownerID] -= reservation.size
	s.usage.finishedBytes[reservation.ownerID] += reservation.size
}

// DescribeStorageQuota explains a refusal.
func DescribeStorageQuota(clusterMap *cluster.Map, ownerID uint64, usedBytes int64) string {
	limit, _ := clusterMap.GetStorageQuota(ownerID)
	return fmt.Sprintf("the bucket's owner %s uses %s of a quota of %s; delete objects, old versions or open uploads, or ask an administrator to raise the quota",
		clusterMap.GetUser(ownerID).GetName(), humanize.IBytes(uint64(max(0, usedBytes))), humanize.IBytes(uint64(limit)))
}
