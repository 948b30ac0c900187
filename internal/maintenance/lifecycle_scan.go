package maintenance

// A pass over one bucket in one shard scans the prefixes of its rules in the order of their keys. Before each page's
// deletions it stores its position in the shard, from where any leader continues. That entry takes the page's credit.

import (
	"context"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/object"
)

type lifecycleScan struct {
	expiryPlanner
	records *metadata.Client
	shardID uint32
	bucket  *metadatapb.BucketRef
	// handledKey is the last key whose deletions have all been made, and storedKey is the shard's cursor.
	handledKey, storedKey string
	// unchargedCount counts the rows that were scanned since the last credit was taken.
	unchargedCount int
}

// listScannedPrefixes returns the sorted prefixes of the rules that delete versions, without those that another covers.
func listScannedPrefixes(rules []*clusterpb.LifecycleRule) (prefixes []string) {
	var candidates []string
	for _, rule := range rules {
		if rule.Enabled && (rule.ExpirationDays+rule.NoncurrentDays > 0 || rule.ExpireDeleteMarkers) {
			candidates = append(candidates, rule.Prefix)
		}
	}
	for _, prefix := range slices.Sorted(slices.Values(candidates)) {
		if len(prefixes) == 0 || !strings.HasPrefix(prefix, prefixes[len(prefixes)-1]) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

func expireVersions(ctx context.Context, records *metadata.Client, shardID uint32, bucket *clusterpb.Bucket,
	state *metadatapb.BucketState, clock expiryClock,
) error {
	s := &lifecycleScan{
		expiryPlanner: expiryPlanner{rules: bucket.LifecycleRules, clock: clock},
		records:       records, shardID: shardID, bucket: metadatapb.NewBucketRef(bucket), storedKey: state.LifecycleCursor,
	}
	if state.LifecycleGeneration == bucket.Generation {
		s.handledKey = state.LifecycleCursor
	}
	startAfter := s.handledKey
	for _, prefix := range listScannedPrefixes(s.rules) {
		historyOnly := !slices.ContainsFunc(s.rules, func(rule *clusterpb.LifecycleRule) bool {
			return rule.Enabled && rule.ExpirationDays > 0 && strings.HasPrefix(rule.Prefix, prefix)
		})
		options := metadata.ListOptions{Prefix: prefix, StartAfter: startAfter}
		err := records.ScanVersions(ctx, shardID, s.bucket, options, historyOnly, func(page []*metadatapb.Object) error {
			for _, version := range page {
				s.visitVersion(version)
			}
			s.unchargedCount += len(page)
			return s.runDeletions(ctx)
		})
		if err != nil {
			return err
		}
	}
	s.finishKey()
	if err := s.runDeletions(ctx); err != nil || s.storedKey == "" {
		return err
	}
	return s.storeCursor(ctx, "", 0)
}

func (s *lifecycleScan) storeCursor(ctx context.Context, key string, deletionCount int) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	scannedCount := s.unchargedCount
	s.storedKey, s.unchargedCount = key, 0
	return s.records.SetLifecycleCursor(ctx, s.shardID, s.bucket, key, scannedCount, deletionCount)
}

// runDeletions makes the planned deletions.
func (s *lifecycleScan) runDeletions(ctx context.Context) error {
	// A delete marker can go only after the versions behind it. An expired current version adds a noncurrent one.
	steps := [][]*metadatapb.DeleteObject{s.versions, s.markers, s.currentVersions}
	deletionCount := len(s.versions) + len(s.markers) + len(s.currentVersions)
	s.versions, s.markers, s.currentVersions = nil, nil, nil
	if deletionCount > 0 || s.unchargedCount >= shard.MaxPageRowCount {
		if err := s.storeCursor(ctx, s.handledKey, deletionCount); err != nil {
			return err
		}
	}
	for _, requests := range steps {
		err := runExpirations(ctx, requests, func(ctx context.Context, request *metadatapb.DeleteObject) error {
			_, err := s.records.DeleteVersion(ctx, s.bucket, request)
			return err
		})
		if err != nil {
			return err
		}
	}
	s.handledKey = max(s.handledKey, s.finishedKey)
	return nil
}
