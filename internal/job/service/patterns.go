package service

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/glob"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxAlternativeCount bounds the expansion of all of a job's patterns.
	maxAlternativeCount       = 100_000
	maxConcurrentPatternCount = 64
	keyPageSize               = 1000
)

// readableKeys is the part of a bucket that a user may read. Other keys count as absent, so that no reply reveals them.
type readableKeys struct {
	ctx     context.Context
	objects *object.Service
	user    *clusterpb.User
	bucket  *clusterpb.Bucket
}

func (k readableKeys) isReadable(prefix string) (bool, error) {
	err := k.objects.Authorize(k.ctx, k.user, k.bucket, prefix, cluster.PermissionRead)
	if rpc.GetCode(err) == rpc.Denied {
		return false, nil
	}
	return err == nil, err
}

func (k readableKeys) HasKey(key string) (bool, error) {
	if isReadable, err := k.isReadable(key); !isReadable {
		return false, err
	}
	_, err := k.objects.GetObject(k.ctx, k.bucket, key)
	if errors.Is(err, metadata.ErrNoSuchKey) {
		return false, nil
	}
	return err == nil, err
}

func (k readableKeys) ListKeys(prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		hasMore, err := k.isReadable(prefix)
		// Most callers need only the first key.
		for options := (metadata.ListOptions{Prefix: prefix, Limit: 1}); hasMore; options.Limit = keyPageSize {
			var listing *metadata.Listing
			if listing, err = k.objects.ListObjects(k.ctx, k.bucket, options); err != nil {
				break
			}
			for _, stored := range listing.Objects {
				if options.StartAfter = stored.Key; !yield(stored.Key, nil) {
					return
				}
			}
			hasMore = listing.Truncated
		}
		if err != nil {
			yield("", err)
		}
	}
}

// expandPatterns replaces each pattern among parsed.inputs with its alternatives.
func (s *Service) expandPatterns(ctx context.Context, user *clusterpb.User, parsed *parsedSpec) error {
	var patterns []jobplan.Location
	for _, source := range parsed.inputs {
		if source.isPattern {
			patterns = append(patterns, source.Location)
		}
	}
	if !slices.ContainsFunc(parsed.inputs, func(source input) bool { return source.isPattern || source.selection != nil }) {
		return nil
	}
	if len(patterns) > maxAlternativeCount {
		return rpc.Errorf(rpc.Invalid, "%d cells have one of the characters * ? [ {, and the limit is %d", len(patterns), maxAlternativeCount)
	}
	selections := make([][]glob.Selection, len(patterns))
	var alternativeCount atomic.Int64
	var keysByBucket sync.Map
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPatternCount)
	for index, pattern := range patterns {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			bucket, err := s.resolveBucket(ctx, pattern.Bucket)
			if err != nil {
				return err
			}
			keys, _ := keysByBucket.LoadOrStore(pattern.Bucket, &glob.SharedKeys{Keys: readableKeys{ctx, s.objects, user, bucket}})
			selections[index], err = glob.ResolveUnambiguous(pattern.Key, keys.(glob.Keys))
			if errors.Is(err, glob.ErrInvalid) {
				return rpc.Errorf(rpc.Invalid, "input %s: %w", pattern, err)
			}
			if alternativeCount.Add(int64(len(selections[index]))) > maxAlternativeCount {
				return rpc.Errorf(rpc.Invalid, "the braces of the inputs have more than the limit of %d alternatives; list the objects literally", maxAlternativeCount)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	expanded := make([]input, 0, len(parsed.inputs)+int(alternativeCount.Load()))
	for _, source := range parsed.inputs {
		if source.selection != nil {
			parsed.recordSelections(source.Location, len(expanded), []glob.Selection{*source.selection})
		}
		if !source.isPattern {
			expanded = append(expanded, source)
			continue
		}
		parsed.recordSelections(source.Location, len(expanded), selections[0])
		for _, selection := range selections[0] {
			expanded = append(expanded, newInput(source.Bucket, selection))
		}
		selections = selections[1:]
	}
	parsed.inputs = expanded
	return parsed.checkInputCounts()
}
