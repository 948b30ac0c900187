package table

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
)

// listedKeyOverheadSize is the memory of a listed key besides its bytes.
const listedKeyOverheadSize = 32

// ErrListingTooLarge means that a table's listing exceeds the argument of OpenSource.
var ErrListingTooLarge = errors.New("the listing of the inputs exceeds its memory limit")

func (s *tableSource) listSnapshot(ctx context.Context) error {
	var mutex sync.Mutex
	addKey := func(key []byte) {
		s.listed, s.listedSize = append(s.listed, string(key)), s.listedSize+int64(len(key))+listedKeyOverheadSize
	}
	addPage := func(page metadata.SnapshotPage) error {
		mutex.Lock()
		defer mutex.Unlock()
		s.hiddenCount += page.HiddenCount
		for _, pinned := range page.Objects {
			if rowKey := jobplan.GetRowKey(s.plan, &jobpb.Task{Input: pinned}); !s.hasSheet() {
				addKey(rowKey)
			} else if pinned.Object != nil {
				addKey(jobplan.GetMatchKey(0, rowKey))
			}
		}
		if s.maxListedSize > 0 && s.listedSize > s.maxListedSize {
			return ErrListingTooLarge
		}
		return nil
	}
	snapshot := &metadata.Snapshot{ID: s.plan.SnapshotId, Indexes: s.plan.SnapshotIndexes}
	group, ctx := errgroup.WithContext(ctx)
	for shard := range uint32(len(snapshot.Indexes)) {
		group.Go(func() error { return s.objects.Metadata.ScanSnapshot(ctx, snapshot, shard, nil, addPage) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.Sort(s.listed)
	s.indexGlobs()
	return nil
}

// indexGlobs fills listedByGlob for the globs that share their prefix with many others, each of which would test all its keys.
func (s *tableSource) indexGlobs() {
	selectionsByPrefix := map[string][]glob.Selection{}
	for _, pattern := range s.header.Patterns {
		for _, encoded := range pattern.Selections {
			if encoded.Glob != "" {
				selectionsByPrefix[encoded.Prefix] = append(selectionsByPrefix[encoded.Prefix], decodeSelection(encoded))
			}
		}
	}
	var selections []glob.Selection
	for _, sharing := range selectionsByPrefix {
		if len(sharing) >= glob.MinIndexedCount {
			selections = append(selections, sharing...)
		}
	}
	if len(selections) == 0 {
		return
	}
	index, listedByLiteral := glob.NewLiteralIndex(selections), map[string][]string{}
	for _, name := range s.listed {
		_, key, _ := strings.Cut(name, "\x00")
		for literal := range index.FindLiterals(key) {
			listedByLiteral[literal], s.listedSize = append(listedByLiteral[literal], name), s.listedSize+listedKeyOverheadSize
		}
	}
	s.listedByGlob = make(map[string][]string, len(selections))
	for number, selection := range selections {
		s.listedByGlob[selection.Glob] = listedByLiteral[index.Literals[number]]
	}
}

// listCandidates returns a sorted part of listed that has every match of selection.
func (s *tableSource) listCandidates(selection glob.Selection) []string {
	if candidates, isIndexed := s.listedByGlob[selection.Glob]; isIndexed {
		return candidates
	}
	return s.listed
}

func (s *tableSource) EstimateSize() int64 { return s.listedSize }
