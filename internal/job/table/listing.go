package table

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
)

const (
	// SmallListingSize is the memory that a listing takes without a reservation. One beyond maxRunSize moves to a file.
	SmallListingSize = 1 << 20
	maxRunSize       = 32 << 20
)

// ErrListingTooLarge means that a table's listing exceeds the argument of OpenSource.
var ErrListingTooLarge = errors.New("the listing of the inputs exceeds its memory limit")

func (s *tableSource) listSnapshot(ctx context.Context) error {
	s.indexGlobs()
	var mutex sync.Mutex
	reservedSize := int64(SmallListingSize)
	addPage := func(page metadata.SnapshotPage) error {
		var keys []string
		for _, pinned := range page.Objects {
			if rowKey := jobplan.GetRowKey(s.plan, &jobpb.Task{Input: pinned}); !s.hasSheet() {
				keys = append(keys, string(rowKey))
			} else if pinned.Object != nil {
				keys = s.appendCandidates(keys, string(jobplan.GetMatchKey(0, rowKey)), pinned.Key)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		s.hiddenCount += page.HiddenCount
		for _, key := range keys {
			if err := s.listed.AddKey(key); err != nil {
				return err
			}
		}
		switch taskCount := s.listed.CountKeys() * s.combinationCount; {
		case !s.hasSheet() && taskCount > maxTaskCount:
			return fmt.Errorf("%w: %w", ErrUnusable, newTaskCountError(int64(taskCount)))
		case s.maxListedSize > 0 && s.listed.GetTotalSize() > s.maxListedSize:
			return ErrListingTooLarge
		case min(s.listed.GetTotalSize(), maxRunSize) > reservedSize:
			reservedSize = 2 * min(s.listed.GetTotalSize(), maxRunSize)
			return job.ReserveMemory(ctx, reservedSize, false)
		}
		return nil
	}
	snapshot := &metadata.Snapshot{ID: s.plan.SnapshotId, Indexes: s.plan.SnapshotIndexes}
	group, groupContext := errgroup.WithContext(ctx)
	for shard := range uint32(len(snapshot.Indexes)) {
		group.Go(func() error { return s.objects.Metadata.ScanSnapshot(groupContext, snapshot, shard, nil, addPage) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.listed.SortKeys(ctx)
}

// indexGlobs gives a section of listed to the globs that share their prefix with many others, each of which would test all its keys.
// Globs with the same literal share one.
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
	s.literals, s.sectionByGlob = glob.NewLiteralIndex(selections), make(map[string]string, len(selections))
	sectionByLiteral := map[string]string{}
	for index, literal := range s.literals.Literals {
		if sectionByLiteral[literal] == "" {
			sectionByLiteral[literal] = formatSection(index)
		}
		s.sectionByGlob[selections[index].Glob] = sectionByLiteral[literal]
	}
}

// formatSection returns the start of the entries for the literal that the selection with this index has first.
// No bucket's name starts with NUL.
func formatSection(index int) string {
	return string(binary.BigEndian.AppendUint32([]byte{0}, uint32(index)))
}

// appendCandidates appends the entries of an object: its name, and that again in the section of each literal in its key.
func (s *tableSource) appendCandidates(entries []string, name, key string) []string {
	if entries = append(entries, name); s.literals != nil {
		for _, indexes := range s.literals.FindLiterals(key) {
			entries = append(entries, formatSection(indexes[0])+name)
		}
	}
	return entries
}

// scanCandidates visits sorted keys of the bucket, among them every match of selection, until visit returns false.
func (s *tableSource) scanCandidates(bucketName string, selection glob.Selection, visit func(key string) bool) error {
	prefix := jobplan.AppendInputName([]byte(s.sectionByGlob[selection.Glob]), jobplan.Location{Bucket: bucketName, Key: selection.Prefix})
	keyOffset := len(prefix) - len(selection.Prefix)
	return s.listed.ScanPrefix(string(prefix), func(entry string) bool { return visit(entry[keyOffset:]) })
}

func (s *tableSource) EstimateSize() int64 { return s.listed.EstimateSize() }

func (s *tableSource) Close() { s.listed.Close() }
