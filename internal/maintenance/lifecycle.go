package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	// lifecycleInterval separates the successful passes of one leader over a shard's versions.
	lifecycleInterval = 6 * time.Hour
	// maxConcurrentExpirations bounds the deletions that can precede a user's write in one batch.
	maxConcurrentExpirations = 256
	day                      = 24 * time.Hour
)

// startLifecycle has no pass timeout, because credit sets the speed of a pass.
func (w *shardWorker) startLifecycle() {
	var nextPass time.Time
	w.runPeriodically("lifecycle", w.scaleInterval(expiryInterval), func(ctx context.Context) error {
		startTime := w.config.GetTime()
		if !w.isLeader() || !w.needsClock() || startTime.Before(nextPass) {
			return nil
		}
		clocks, err := readClocks(ctx, w.objects.Member, w.shardID)
		if err == nil {
			clockContext, cancel := context.WithTimeout(ctx, object.RequestTimeout)
			defer cancel()
			err = w.objects.Metadata.SetClock(clockContext, w.shardID, clocks.chooseRecord()) // It records a gap that has just ended.
		}
		if err == nil {
			err = ApplyLifecycle(ctx, w.objects, w.shardID, clocks.notAhead.Add(-shard.MinClockGap))
		}
		if err == nil {
			nextPass = startTime.Add(lifecycleInterval)
		}
		return err
	})
}

// ApplyLifecycle deletes what the buckets' lifecycle rules have expired in one shard by the time now.
// The shard rejects a deletion if its version or the rules have changed since they were read.
func ApplyLifecycle(ctx context.Context, objects *object.Service, shardID uint32, now time.Time) error {
	gaps, err := objects.Metadata.ListClockGaps(ctx, shardID)
	if err != nil {
		return err
	}
	states, err := objects.Metadata.ListBucketStates(ctx, shardID)
	if err != nil {
		return err
	}
	clusterMap, clock := objects.Member.GetMap(), expiryClock{now, gaps}
	for _, state := range states {
		if bucket := clusterMap.GetBucketByID(state.Id); len(bucket.GetLifecycleRules()) > 0 {
			err = errors.Join(err, expireVersions(ctx, objects.Metadata, shardID, bucket, state, clock))
		}
	}
	uploads, listErr := objects.Metadata.ListOldUploads(ctx, shardID, now.Add(-day))
	return errors.Join(err, listErr, runExpirations(ctx, uploads, func(ctx context.Context, row *metadatapb.BucketUpload) error {
		bucket := clusterMap.GetBucketByID(row.BucketId)
		if !slices.ContainsFunc(bucket.GetLifecycleRules(), func(rule *clusterpb.LifecycleRule) bool {
			return matchesRule(rule, row.Upload.Key) && clock.isDue(row.Upload.CreatedUnixMs, rule.AbortUploadDays)
		}) {
			return nil
		}
		return objects.Metadata.AbortUpload(ctx, metadatapb.NewBucketRef(bucket), row.Upload.Key, row.Upload.Id)
	}))
}

// runExpirations ignores the rejections of items that have changed since the scan.
func runExpirations[Item any](ctx context.Context, items []Item, expire func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentExpirations)
	for _, item := range items {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
			defer cancel()
			err := expire(ctx, item)
			if errors.Is(err, metadata.ErrPreconditionFailed) || errors.Is(err, metadata.ErrNoSuchUpload) ||
				errors.Is(err, metadata.ErrLocked) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func matchesRule(rule *clusterpb.LifecycleRule, key string) bool {
	return rule.Enabled && strings.HasPrefix(key, rule.Prefix)
}

// expiryClock counts a date in one of the shard's gaps from the end of that gap, because its writer's clock may have been behind.
type expiryClock struct {
	now  time.Time
	gaps []*metadatapb.ClockGap
}

// ComputeExpiry rounds up to the next midnight UTC, as S3 does.
func ComputeExpiry(startUnixMs int64, days uint32) time.Time {
	return time.UnixMilli(startUnixMs).Truncate(day).Add(time.Duration(days+1) * day)
}

// FindExpirationRule returns the rule that first expires the current version of key, or nil.
func FindExpirationRule(rules []*clusterpb.LifecycleRule, key string) (first *clusterpb.LifecycleRule) {
	for _, rule := range rules {
		if rule.ExpirationDays == 0 || !matchesRule(rule, key) {
			continue
		}
		if first == nil || rule.ExpirationDays < first.ExpirationDays {
			first = rule
		}
	}
	return first
}

// isDue is false for zero days.
func (c expiryClock) isDue(recordedUnixMs int64, days uint32) bool {
	startUnixMs := recordedUnixMs
	for _, gap := range c.gaps {
		if gap.StartUnixMs <= recordedUnixMs {
			startUnixMs = max(startUnixMs, gap.EndUnixMs)
		}
	}
	return days > 0 && !c.now.Before(ComputeExpiry(startUnixMs, days))
}

// expiryPlanner turns the rows of metadata.Client.ScanVersions into deletions.
type expiryPlanner struct {
	rules []*clusterpb.LifecycleRule
	clock expiryClock
	// The planned deletions of noncurrent versions, of current delete markers and of current versions.
	versions, markers, currentVersions []*metadatapb.DeleteObject
	// finishedKey is the last key whose deletions have all been planned.
	finishedKey string

	// These describe the key being visited. marker is its current delete marker, while no version behind it remains.
	key             string
	keyRules        []*clusterpb.LifecycleRule
	noncurrentCount uint32
	marker          *metadatapb.Object
}

func newExpiration(version *metadatapb.Object, newerCount uint32) *metadatapb.DeleteObject {
	expiry := &metadatapb.Expiry{Ordinal: version.Ordinal, NoncurrentUnixMs: version.NoncurrentUnixMs, NewerNoncurrentCount: newerCount}
	return &metadatapb.DeleteObject{Key: version.Key, VersionId: version.FormatVersionID(), Expiry: expiry}
}

func (p *expiryPlanner) visitVersion(version *metadatapb.Object) {
	if version.Key != p.key {
		p.finishKey()
		p.key, p.noncurrentCount = version.Key, 0
		p.keyRules = slices.DeleteFunc(append(p.keyRules[:0], p.rules...), func(rule *clusterpb.LifecycleRule) bool { return !matchesRule(rule, p.key) })
	}
	if version.IsCurrent() {
		if version.DeleteMarker {
			p.marker = version
		} else if p.isOld(version) {
			expiry := &metadatapb.Expiry{Index: version.Index, ModifiedUnixMs: version.ModifiedUnixMs}
			p.currentVersions = append(p.currentVersions, &metadatapb.DeleteObject{Key: version.Key, Expiry: expiry})
		}
		return
	}
	// Of the rules that are due, the one that keeps the fewest versions decides, so that the shard's count agrees.
	var decisive *clusterpb.LifecycleRule
	for _, rule := range p.keyRules {
		if p.clock.isDue(version.NoncurrentUnixMs, rule.NoncurrentDays) && (decisive == nil || rule.NewerNoncurrentCount < decisive.NewerNoncurrentCount) {
			decisive = rule
		}
	}
	nowUnixMs := p.clock.now.UnixMilli()
	if decisive != nil && p.noncurrentCount >= decisive.NewerNoncurrentCount && !version.Lock.IsActiveAt(nowUnixMs) {
		request := newExpiration(version, decisive.NewerNoncurrentCount)
		request.LockOverride = &metadatapb.LockOverride{ReachedUnixMs: nowUnixMs}
		p.versions = append(p.versions, request)
	} else {
		p.marker = nil
		p.noncurrentCount++
	}
}

// isOld reports whether a current version or delete marker has reached the age of a rule's Expiration.Days.
func (p *expiryPlanner) isOld(version *metadatapb.Object) bool {
	days := FindExpirationRule(p.keyRules, version.Key).GetExpirationDays()
	return p.clock.isDue(max(version.ModifiedUnixMs, version.ClockUnixMs), days)
}

func (p *expiryPlanner) finishKey() {
	expiresMarkers := (*clusterpb.LifecycleRule).GetExpireDeleteMarkers
	if p.marker != nil && (p.isOld(p.marker) || slices.ContainsFunc(p.keyRules, expiresMarkers)) {
		p.markers = append(p.markers, newExpiration(p.marker, 0))
	}
	p.marker, p.finishedKey = nil, p.key
}
