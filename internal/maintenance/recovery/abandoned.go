package recovery

// The command or the gateway of a backup may die at any step. What it leaves in the shards blocks the publication of
// files until it has its index, and retains bytes afterwards. So a resend releases it, and otherwise it expires.
//
// A resend has an ID of its own: with the first attempt's, its snapshots would be later than the recorded indexes,
// and that attempt could still release it.

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	// decidingShard orders the finish of a backup and its expiry. The other shards follow it.
	decidingShard = 0
	// beginTimeout outlasts the longest BeginBackup.
	beginTimeout = 3 * time.Minute
	// From its highest bit, a backup's ID has a hash of the invocation, the attempt's number, and random bits.
	attemptBitCount, randomBitCount = 12, 20
	invocationShift                 = attemptBitCount + randomBitCount
)

// generateBackupID accepts a nil attempt.
func generateBackupID(attempt *invocation.Attempt) uint64 {
	id := rand.Uint64() | 1
	if attempt == nil || attempt.ID == 0 {
		return id
	}
	number := min(uint64(attempt.Number), 1<<attemptBitCount-1)
	return attempt.ID<<invocationShift | number<<randomBitCount | id&(1<<randomBitCount-1)
}

// releaseEarlierAttempts releases the backups whose ID no client has received.
func releaseEarlierAttempts(ctx context.Context, records *metadata.Client, id uint64) error {
	states, err := readStates(ctx, records)
	if err != nil {
		return err
	}
	for _, other := range sumBackups(states) {
		if !other.IsFinished && other.Id>>invocationShift == id>>invocationShift && other.Id>>randomBitCount < id>>randomBitCount {
			if err := releaseBackup(ctx, records, other.Id); err != nil {
				return err
			}
		}
	}
	return nil
}

// retentionStep is what a backup needs from the leader of decidingShard.
type retentionStep int

const (
	stepNone retentionStep = iota
	stepEndAtLimit
	stepFinish
	stepExpire
)

// planRetentionStep takes a lower bound of the backup's age.
func planRetentionStep(total *backupTotal, shardCount int, age time.Duration) retentionStep {
	isRetained := total.retainingShardCount == shardCount && total.indexedShardCount == shardCount
	switch {
	case total.retainingShardCount > 0 && (total.HasExceededLimit || total.RetainedBytes > total.LimitBytes):
		return stepEndAtLimit
	case total.IsFinished && isRetained && total.finishedShardCount < shardCount:
		return stepFinish
	case !total.IsFinished && (total.HasExceededLimit || age > shard.MaxBackupDuration || !isRetained && age > beginTimeout):
		return stepExpire
	}
	return stepNone
}

// retentionMonitor belongs to one goroutine.
type retentionMonitor struct {
	member  *cluster.Member
	records *metadata.Client
	logger  *slog.Logger
	losses  maintenance.SingleLossDetector
	// firstSeenTimes has the time at which this node first read each backup, so no two clocks are compared.
	firstSeenTimes map[uint64]time.Time
}

// checkBackups asks all shards, because decidingShard lacks a backup whose start or release has failed halfway.
func (m *retentionMonitor) checkBackups(ctx context.Context, _ *metadatapb.RecoveryState) error {
	states, err := readStates(ctx, m.records)
	if err != nil {
		return err
	}
	totals, previous := sumBackups(states), m.firstSeenTimes
	m.firstSeenTimes = map[uint64]time.Time{}
	for _, total := range totals {
		if m.firstSeenTimes[total.Id] = previous[total.Id]; previous[total.Id].IsZero() {
			m.firstSeenTimes[total.Id] = time.Now()
		}
	}
	isLost := m.losses.FindLostNodes(m.member)
	for _, total := range totals {
		total.LimitBytes = computeLimitWithout(m.member, total.Backup, isLost)
		switch planRetentionStep(total, len(states), time.Since(m.firstSeenTimes[total.Id])) {
		case stepNone:
		case stepEndAtLimit:
			m.logger.Warn("a backup has exceeded its limit of retained bytes, and is no longer complete", "backup", formatBackupID(total.Id))
			end := &metadatapb.RecoveryChange_EndBackupAtLimit{EndBackupAtLimit: total.Id}
			err = changeAllShards(ctx, m.records, &metadatapb.RecoveryChange{Operation: end})
		case stepFinish:
			err = finishBackup(ctx, m.records, total.Id)
		case stepExpire:
			err = m.expireBackup(ctx, total.Id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expireBackup does nothing if the backup is finished first, because the earlier ones are then released.
func (m *retentionMonitor) expireBackup(ctx context.Context, id uint64) error {
	if format.GetActive() < format.Version5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	release := &metadatapb.RecoveryChange_ReleaseUnfinishedBackup{ReleaseUnfinishedBackup: id}
	if err := m.records.ChangeRecovery(ctx, decidingShard, &metadatapb.RecoveryChange{Operation: release}); err != nil {
		return err
	}
	if state, err := m.records.GetRecoveryState(ctx, decidingShard); err != nil || state.FindBackup(id) != nil {
		return err
	}
	m.logger.Info("releasing a backup that was never finished", "backup", formatBackupID(id))
	return releaseBackup(ctx, m.records, id)
}
