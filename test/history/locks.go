package history

// A lock client writes versions in a bucket of its own, and races two gateways: one locks a version,
// and the other deletes it. Whatever the faults, a lock and a deletion that it forbids never both succeed.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	lockInterval        = 200 * time.Millisecond
	lockReadConcurrency = 16
	// lockPeriod outlasts every run.
	lockPeriod = 365 * 24 * time.Hour
)

// LockKind is how a version was locked.
type LockKind string

// LockByDefault is the bucket's default retention, in governance mode.
const (
	LockByDefault   LockKind = "default"
	LockByRetention LockKind = "retention"
	LockByLegalHold LockKind = "legal-hold"
)

// LockRace is one confirmed version, a request that locks it, and one that deletes it.
type LockRace struct {
	Key, VersionID string
	Kind           LockKind
	Lock, Deletion Outcome
	// DeletionStatus is 0 unless the gateway sent an error reply.
	DeletionStatus int `json:",omitempty"`
	// Final is the version's lock at the end of the run, or nil if the version is absent.
	Final *client.VersionLock
}

func (h *History) getLockBucket() string { return h.Bucket + "-locks" }

// EnableLocks must precede the workload. The history then needs RecordLocks after its last request.
func (r *Recorder) EnableLocks(ctx context.Context) error {
	bucket := r.history.getLockBucket()
	r.history.HasLocks = true
	if err := r.Failover.CreateBucket(ctx, bucket); err != nil {
		return err
	}
	if err := r.Failover.SetVersioning(ctx, bucket, client.VersioningEnabled); err != nil {
		return err
	}
	return r.Failover.EnableObjectLock(ctx, bucket, &client.DefaultRetention{Mode: client.RetentionGovernance, Days: 1})
}

func classifyReply(err error) Operation {
	o := Operation{Outcome: Succeeded}
	if err != nil {
		o.setError(err)
	}
	return o
}

func (w *Workload) raceLockAndDeletion(random *rand.Rand) bool {
	r, bucket := w.recorder, w.recorder.history.getLockBucket()
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	locker, deleter := r.clients[random.IntN(len(r.clients))], r.clients[random.IntN(len(r.clients))]
	race := &LockRace{Key: w.newUniqueKey("", "locked"), Lock: Succeeded}
	race.Kind = []LockKind{LockByDefault, LockByRetention, LockByLegalHold}[random.IntN(3)]
	if _, err := locker.PutObject(ctx, bucket, race.Key, []byte(race.Key), client.PutOptions{}); err != nil {
		return false
	}
	written, err := deleter.GetVersionLock(ctx, bucket, race.Key, "")
	if err != nil {
		return false
	}
	race.VersionID = written.VersionID
	deleteVersion := deleter.DeleteGovernedVersion
	var requests sync.WaitGroup
	switch race.Kind {
	case LockByDefault:
		deleteVersion = deleter.DeleteVersion
	case LockByRetention:
		retention := client.Retention{Mode: client.RetentionCompliance, Until: time.Now().Add(lockPeriod)}
		requests.Go(func() {
			race.Lock = classifyReply(locker.SetRetention(ctx, bucket, race.Key, race.VersionID, retention, true)).Outcome
		})
	case LockByLegalHold:
		requests.Go(func() {
			race.Lock = classifyReply(locker.SetLegalHold(ctx, bucket, race.Key, race.VersionID, true)).Outcome
		})
	}
	wait.Pause(ctx, time.Duration(random.Int64N(int64(5*time.Millisecond))))
	deletion := classifyReply(deleteVersion(ctx, bucket, race.Key, race.VersionID))
	race.Deletion, race.DeletionStatus = deletion.Outcome, deletion.Status
	requests.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.LockRaces = append(r.history.LockRaces, race)
	return deletion.isAnswered()
}

// RecordLocks reads the lock of each version that was raced for.
func (r *Recorder) RecordLocks(ctx context.Context) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(lockReadConcurrency)
	for _, race := range r.history.LockRaces {
		reads.Go(func() error {
			lock, err := r.Failover.GetVersionLock(ctx, r.history.getLockBucket(), race.Key, race.VersionID)
			if race.Final = nil; err == nil {
				race.Final = &lock
			} else if classifyReply(err).Status != http.StatusNotFound {
				return fmt.Errorf("read the lock of %s: %w", race.Key, err)
			}
			return nil
		})
	}
	return reads.Wait()
}

// isLockedAtEnd reports whether the version still exists with the lock of its kind.
func (race *LockRace) isLockedAtEnd() bool {
	switch {
	case race.Final == nil:
		return false
	case race.Kind == LockByLegalHold:
		return race.Final.HasLegalHold
	case race.Kind == LockByRetention:
		return race.Final.Mode == client.RetentionCompliance
	}
	return race.Final.Mode == client.RetentionGovernance
}

// findViolation returns "" if some order of the two requests explains their replies and the final state.
func (race *LockRace) findViolation() string {
	isRefused, mayBeDeleted := race.Deletion == Rejected, race.Deletion == Succeeded || race.Deletion == Unknown
	switch {
	case isRefused && race.DeletionStatus != http.StatusForbidden:
		return "the deletion was rejected for another cause than a lock"
	case (race.Lock == Succeeded || isRefused) && !race.isLockedAtEnd():
		return "a confirmed lock or its version is gone"
	case race.Deletion == Succeeded && race.Final != nil:
		return "a deleted version exists"
	case race.Final == nil && !mayBeDeleted:
		return "a version is gone without a deletion"
	case race.Lock == Rejected && race.Final != nil:
		return "the lock of an existing version was rejected"
	}
	return ""
}

func (c *checker) checkLocks() {
	if c.HasLocks && len(c.LockRaces) == 0 {
		c.reportViolation(CheckCoverage, "no version was locked")
	}
	for _, race := range c.LockRaces {
		if violation := race.findViolation(); violation != "" {
			c.reportViolation(CheckLocks, "%s: %+v, finally %+v", violation, *race, race.Final)
		}
	}
}
