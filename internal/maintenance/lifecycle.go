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
	// lifecycleInterval separates the successful passes of one leader over a shard's noncurrent versions.
	lifecycleInterval = 6 * time.Hour
	// maxConcurrentExpirations bounds the deletions that can precede a user's write in one batch.
	maxConcurrentExpirations = 256
	day                      = 24 * time.Hour
)

// startLifecycle has no pass timeout, because a pass keeps no cursor from which the next could continue.
func (w *shardWorker) startLifecycle() {
	var nextPass time.Time
	w.runPeriodically("lifecycle", w.scaleInterval(expiryInterval), func(ctx context.Context) error {
		startTime := w.config.GetTime()
		if !w.isLeader() || !w.needsClock() || startTime.Before(nextPass) {
			return nil
		}
		clocks, err := w.readClocks(ctx)
		if err == nil {
			clockContext, cancel := context.WithTimeout(ctx, object.RequestTimeout)
			defer cancel()
			err = w.objects.Metadata.SetClock(clockContext, w.shardID, clocks.notBehind) // It records a gap that has just ended.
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
	clusterMap, clock := objects.Member.GetMap(), expiryClock{now, gaps}
	for _, bucket := range clusterMap.ListBuckets() {
		if slices.ContainsFunc(bucket.LifecycleRules, func(rule *clusterpb.LifecycleRule) bool {
			return rule.Enabled && (rule.NoncurrentDays > 0 || rule.ExpireDeleteMarkers)
		}) {
			err = errors.Join(err, expireVersions(ctx, objects, shardID, bucket, clock))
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

func expireVersions(ctx context.Context, objects *object.Service, shardID uint32, bucket *clusterpb.Bucket, clock expiryClock) error {
	reference, planner := metadatapb.NewBucketRef(bucket), expiryPlanner{rules: bucket.LifecycleRules, clock: clock}
	deleteVersion := func(ctx context.Context, request *metadatapb.DeleteObject) error {
		_, err := objects.Metadata.DeleteVersion(ctx, reference, request)
		return err
	}
	flush := func() error {
		// A delete marker can go only after the versions behind it.
		err := errors.Join(runExpirations(ctx, planner.versions, deleteVersion), runExpirations(ctx, planner.markers, deleteVersion))
		planner.versions, planner.markers = nil, nil
		return err
	}
	err := objects.Metadata.ScanHistory(ctx, shardID, reference, func(page []*metadatapb.Object) error {
		for _, version := range page {
			planner.visitVersion(version)
		}
		return flush()
	})
	if err != nil {
		return err
	}
	planner.finishKey()
	return flush()
}

// runExpirations ignores the rejections of items that have changed since the scan.
func runExpirations[Item any](ctx context.Context, items []Item, expire func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentExpirations)
	for _, item := range items {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
			defer cancel()
			if err := expire(ctx, item); !errors.Is(err, metadata.ErrPreconditionFailed) && !errors.Is(err, metadata.ErrNoSuchUpload) {
				return err
			}
			return nil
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

// isDue rounds the expiry up to the next midnight UTC, as S3 does. Zero days are never due.
func (c expiryClock) isDue(recordedUnixMs int64, days uint32) bool {
	startUnixMs := recordedUnixMs
	for _, gap := range c.gaps {
		if gap.StartUnixMs <= recordedUnixMs {
			startUnixMs = max(startUnixMs, gap.EndUnixMs)
		}
	}
	return days > 0 && !c.now.Before(time.UnixMilli(startUnixMs).Truncate(day).Add(time.Duration(days+1)*day))
}

// expiryPlanner turns the rows of metadata.Client.ScanHistory into deletions.
type expiryPlanner struct {
	rules []*clusterpb.LifecycleRule
	clock expiryClock
	// The planned deletions of noncurrent versions and of current delete markers.
	versions, markers []*metadatapb.DeleteObject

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
		p.marker = version
		return
	}
	// Of the rules that are due, the one that keeps the fewest versions decides, so that the shard's count agrees.
	var decisive *clusterpb.LifecycleRule
	for _, rule := range p.keyRules {
		if p.clock.isDue(version.NoncurrentUnixMs, rule.NoncurrentDays) && (decisive == nil || rule.NewerNoncurrentCount < decisive.NewerNoncurrentCount) {
			decisive = rule
		}
	}
	if decisive != nil && p.noncurrentCount >= decisive.NewerNoncurrentCount {
		p.versions = append(p.versions, newExpiration(version, decisive.NewerNoncurrentCount))
	} else {
		p.marker = nil
		p.noncurrentCount++
	}
}

func (p *expiryPlanner) finishKey() {
	if p.marker != nil && slices.ContainsFunc(p.keyRules, (*clusterpb.LifecycleRule).GetExpireDeleteMarkers) {
		p.markers = append(p.markers, newExpiration(p.marker, 0))
	}
	p.marker = nil
}
