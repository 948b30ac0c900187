package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

const formatPrefix = "format-"

// recoverDirectory builds the index from index files and file names. It reads only segments that have no table.
func (s *Store) recoverDirectory(directory string) (err error) {
	if err := s.fs.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	if s.directoryLock, err = s.fs.Lock(s.fs.PathJoin(directory, "lock")); err != nil {
		return fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	if err := s.ratchetFormatVersion(directory); err != nil {
		return err
	}
	s.removePaths(s.incomingDirectory)
	// After a process crash, entries may exist that are not durable yet.
	for _, subdirectory := range []string{s.segmentDirectory, s.largeDirectory, s.incomingDirectory} {
		if err := errors.Join(s.fs.MkdirAll(subdirectory, directoryMode), durable.SyncDirectory(s.fs, subdirectory)); err != nil {
			return err
		}
	}
	for ancestor, previous := directory, "\x00"; ancestor != previous; ancestor, previous = s.fs.PathDir(ancestor), ancestor {
		// An ancestor that MkdirAll did not create may be unreadable, or on a file system without fsync.
		if err := durable.SyncDirectory(s.fs, ancestor); err != nil && ancestor == directory {
			return err
		}
	}
	if err := s.recoverSegments(); err != nil {
		return err
	}
	return s.recoverLargeCopies()
}

// ratchetFormatVersion adds the marker of the active version, which every earlier binary refuses.
func (s *Store) ratchetFormatVersion(directory string) error {
	names, err := s.fs.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if suffix, found := strings.CutPrefix(name, formatPrefix); found {
			version, _ := strconv.ParseUint(suffix, 10, 32) // 0 is unsupported.
			if err := format.CheckVersion(s.fs.PathJoin(directory, name), uint32(version)); err != nil {
				return err
			}
		}
	}
	marker, err := s.fs.OpenReadWrite(s.fs.PathJoin(directory, formatPrefix+fmt.Sprint(format.GetActive())), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return marker.Close()
}

// fileGroup is the files whose names differ only in the suffix.
type fileGroup struct {
	stem     string
	suffixes []string
}

func (f fileGroup) hasSuffix(suffix string) bool { return slices.Contains(f.suffixes, suffix) }

// listFileGroups returns the groups in order of stem.
func (s *Store) listFileGroups(directory string) ([]fileGroup, error) {
	names, err := s.fs.List(directory)
	suffixes := map[string][]string{}
	for _, name := range names {
		suffix := path.Ext(name)
		stem := strings.TrimSuffix(name, suffix)
		suffixes[stem] = append(suffixes[stem], suffix)
	}
	groups := make([]fileGroup, 0, len(suffixes))
	for _, stem := range slices.Sorted(maps.Keys(suffixes)) {
		groups = append(groups, fileGroup{stem, suffixes[stem]})
	}
	return groups, err
}

func (s *Store) recoverSegments() error {
	groups, err := s.listFileGroups(s.segmentDirectory)
	if err != nil {
		return err
	}
	for _, group := range groups {
		var number, salt uint32
		// Sscanf alone accepts trailing text.
		if _, err := fmt.Sscanf(group.stem, segmentNameFormat, &number, &salt); err != nil || group.stem != fmt.Sprintf(segmentNameFormat, number, salt) {
			s.logger.Warn("ignoring an unknown file", "directory", s.segmentDirectory, "name", group.stem)
			continue
		}
		if !group.hasSuffix(segmentSuffix) {
			path := s.fs.PathJoin(s.segmentDirectory, group.stem)
			s.removePaths(path+indexSuffix, path+paritySuffix)
			continue
		}
		// The number in memory is independent of the name, because a partial rollback can repeat a number.
		s.lastNumber.Store(max(s.lastNumber.Load()+1, number))
		g := s.newSegment(number, salt)
		g.number = s.lastNumber.Load()
		if err := s.recoverSegment(g); rpc.GetCode(err) == rpc.Corrupt {
			s.logger.Error("ignoring an unreadable segment", "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) recoverSegment(g *segment) error {
	indexContent, err := readFile(s.fs, g.path+indexSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		// If the file became readable again, its deletions could contradict this recovery's choice among duplicates.
		s.logger.Warn("removing an unreadable index file", "error", err)
		if err := s.fs.Remove(g.path + indexSuffix); err != nil {
			return classifyReadError(g.path+indexSuffix, err)
		}
		if err := durable.SyncDirectory(s.fs, s.segmentDirectory); err != nil {
			return err
		}
		indexContent = nil
	}
	stored := decodeSegmentIndex(indexContent, g.number, g.salt)
	if stored.unknownKind != 0 {
		return fmt.Errorf("%w: %s has a frame of kind %d", format.ErrUnsupported, g.path+indexSuffix, stored.unknownKind)
	}
	g.sealed, g.indexFileSize = true, int64(stored.validSize)
	g.needsTable = !stored.hasTable || stored.validSize < len(indexContent)
	info, err := s.fs.Stat(g.path + segmentSuffix)
	if err != nil {
		return classifyReadError(g.path+segmentSuffix, err)
	}
	g.size = info.Size()
	g.paritySize.Store(s.readParitySize(g))
	g.needsParityCheck.Store(!stored.hasTable || g.paritySize.Load() < g.size)
	if !stored.hasTable {
		content := make([]byte, g.size)
		unreadableOffsets, err := s.readSegment(g, content, 0)
		if err != nil {
			return err
		}
		stored.entries = scanRecords(content, g.number, g.salt, func(offset int) []byte { return s.correctHeader(g, int64(offset)) })
		s.rewriteLastBatch(g, content, unreadableOffsets, stored.entries)
	}
	if g.file, err = s.fs.Open(g.path + segmentSuffix); err != nil {
		return classifyReadError(g.path+segmentSuffix, err)
	}
	s.segments[g.number] = g
	for _, e := range stored.entries {
		if stored.deletedOffsets[e.getOffset()] {
			continue
		}
		if end := e.getOffset() + e.getRecordSize(); end > info.Size() {
			e.location |= corruptFlag
			g.size = max(g.size, end)
		}
		g.liveBytes += e.getRecordSize()
		s.recoverSmallEntry(e)
	}
	s.space.addUsage(g.size)
	return nil
}

// rewriteLastBatch makes the end of a segment durable, or else marks the entries there as corrupt, so that they are
// repaired. After a process crash, the last batch may be in the page cache only. If its fsync had failed, those
// pages are clean, and another fsync would succeed without writing them. The rewrite is in place, because the disk
// may be full. It leaves out the unreadable sectors, which a later read may still return.
func (s *Store) rewriteLastBatch(g *segment, content []byte, unreadableOffsets []int64, entries []entry) {
	offset := int64(max(len(content)-maxUnsyncedBytes, 0))
	file, err := s.fs.OpenReadWrite(g.path+segmentSuffix, vfs.WriteCategoryUnspecified)
	if err == nil {
		start := offset
		for _, end := range append(unreadableOffsets, int64(len(content))) {
			if start < end && err == nil {
				_, err = file.WriteAt(content[start:end], start)
			}
			start = max(start, end+sectorSize)
		}
		if err == nil {
			err = file.SyncData()
		}
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		return
	}
	s.logger.Error("the last batch of a segment may not be durable", "segment", g.path, "error", err)
	for index, e := range entries {
		if e.getOffset()+e.getRecordSize() > offset {
			entries[index].location |= corruptFlag
		}
	}
}

// recoverSmallEntry resolves a duplicate in favor of the older record unless only the
// newer one is intact: that may be from a compaction whose fsync failed.
func (s *Store) recoverSmallEntry(e entry) {
	previous, replaced := s.index.insert(e)
	if !replaced {
		return
	}
	isIntact := func(e entry) bool {
		_, _, err := s.segments[e.number].readRecord(e, nil)
		return err == nil
	}
	if isIntact(previous) || !isIntact(e) {
		previous, _ = s.index.insert(previous)
	}
	s.discardEntry(nil, previous)
}

func (s *Store) recoverLargeCopies() error {
	groups, err := s.listFileGroups(s.largeDirectory)
	if err != nil {
		return err
	}
	// Copies with one ID are in order of number.
	for _, group := range groups {
		var (
			k      key
			size   int64
			number uint32
		)
		_, err := fmt.Sscanf(group.stem, largeNameFormat, &k.shard, &k.writer, &k.sequence, &size, &number)
		e, path := makeLargeEntry(k, number, size), s.fs.PathJoin(s.largeDirectory, group.stem)
		if err != nil || size <= MaxSmallSize || path != s.getLargePath(e) {
			s.logger.Warn("ignoring an unknown file", "directory", s.largeDirectory, "name", group.stem)
			continue
		}
		s.lastNumber.Store(max(s.lastNumber.Load(), number))
		switch isPlain := group.hasSuffix(dataSuffix) && group.hasSuffix(crcSuffix); {
		case isPlain && group.hasSuffix(partsSuffix):
			s.removePaths(path + partsSuffix)
		case isPlain:
		case group.hasSuffix(partsSuffix):
			e.location |= composedFlag
			s.consolidationTimes[k] = time.Now()
		case group.hasSuffix(dataSuffix):
			// Only its shard can tell a damaged copy from an interrupted commit or deletion, which is an orphan.
			s.logger.Warn("copy has no CRC file", "path", path)
			e.location |= corruptFlag
		default:
			s.removeLargeFiles(path) // These files hold no bytes of the copy.
			continue
		}
		if group.hasSuffix(corruptSuffix) {
			e.location |= corruptFlag
			s.markedCopies = append(s.markedCopies, e)
		}
		s.space.addUsage(size)
		s.recoverLargeEntry(e)
	}
	return nil
}
