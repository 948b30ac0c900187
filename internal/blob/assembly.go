package blob

// An assembly is one block file in which the equal parts of a multipart upload are written at their final offsets, so that
// the completion copies only the last part. Each part is an ordinary composed copy with one extent of that file, its slot.
// The bytes of a slot never change once a copy may have named it. The table is not stored: after a restart, or whenever
// parts do not fit, the completion links them and consolidation rewrites them. See journal/compose.md.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/chunkpool"
)

const (
	// slotPart is the part number of the assembly in a slot's manifest. Such a copy is never consolidated.
	slotPart = 1<<32 - 1
	// maxSlotGap bounds the empty slots before a new one, and so the holes of an assembly.
	maxSlotGap      = 256
	maxAssemblySize = 5 << 40
	// maxMisplacedSize bounds the bytes that a completion copies into an assembly before it answers.
	maxMisplacedSize = 1 << 30
)

var errNotAssembled = errors.New("the sources do not form an assembly")

// Part identifies a part of a multipart upload. Number counts from 1, and is 0 for any other blob.
type Part struct {
	UploadID string
	Number   uint32
}

type assemblyKey struct {
	uploadID string
	partSize int64
}

type assembly struct {
	key  assemblyKey
	path string
	// growthMutex serializes changes of the file's size, which never shrinks.
	growthMutex sync.Mutex
	fileSize    int64

	// The fields below are guarded by assemblyTable.mutex. isStored has an element for each taken slot, by offset.
	isStored map[int64]bool
	// end is that of the last slot that was ever taken.
	end int64
	// isFinished is set once a completion has made the file a plain copy of size end.
	isFinished bool
	// referenceCount counts the uploads and the part copies. path is removed with the last of them.
	writerCount, referenceCount int
}

// slot is the range of one part in an assembly.
type slot struct {
	*assembly
	offset int64
}

type assemblyTable struct {
	mutex sync.Mutex
	// open holds the assemblies that accept parts.
	open map[assemblyKey]*assembly
	// slots holds the slot of each part copy, by the copy's path.
	slots map[string]slot
}

func newAssemblyTable() *assemblyTable {
	return &assemblyTable{open: map[assemblyKey]*assembly{}, slots: map[string]slot{}}
}

// closeAssembly makes a accept no further part or completion. The caller holds the mutex.
func (t *assemblyTable) closeAssembly(a *assembly) {
	if t.open[a.key] == a {
		delete(t.open, a.key)
	}
}

// acquireSlot returns nil if a part of this size needs a file of its own. It does no I/O.
func (s *Store) acquireSlot(part Part, size int64) *slot {
	if part.Number == 0 || size <= MaxSmallSize || size%chunkSize != 0 || size > maxAssemblySize/int64(part.Number) {
		return nil
	}
	// UploadID may alias the message of a chunk.
	t, key, offset := s.assemblies, assemblyKey{strings.Clone(part.UploadID), size}, int64(part.Number-1)*size
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a := t.open[key]
	if a == nil {
		a = &assembly{key: key, path: s.makeIncomingPath(), isStored: map[int64]bool{}}
	}
	if _, isTaken := a.isStored[offset]; isTaken || int64(part.Number) > int64(len(a.isStored))+maxSlotGap {
		return nil
	}
	t.open[key], a.isStored[offset], a.end = a, false, max(a.end, offset+size)
	a.writerCount++
	a.referenceCount++
	return &slot{a, offset}
}

// extendFile makes the file at least size bytes long.
func (a *assembly) extendFile(writer *blockWriter, size int64) error {
	a.growthMutex.Lock()
	defer a.growthMutex.Unlock()
	if size <= a.fileSize {
		return nil
	}
	err := truncateFile(writer.data, size)
	if err == nil {
		a.fileSize = size
	}
	return err
}

// publishSlot stores a completely written slot as copy k.
func (s *Store) publishSlot(k key, target slot, writer *blockWriter, sum uint64, label []byte) error {
	size, directory := target.key.partSize, s.makeIncomingPath()
	defer s.removePaths(directory)
	if err := s.fs.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	if err := transferBlockFile(s.fs.Link, target.path, s.getPartPath(directory, slotPart)); err != nil {
		return err
	}
	synced := make(chan error, 1)
	go func() {
		err := writer.syncFiles()
		if err != nil {
			s.assemblies.mutex.Lock()
			s.assemblies.closeAssembly(target.assembly) // A later sync of the file would prove nothing.
			s.assemblies.mutex.Unlock()
		}
		synced <- err
	}()
	list := extents{}.appendExtent(extent{part: slotPart, partSize: target.offset + size, offset: target.offset, length: size})
	if err := errors.Join(s.writeManifest(directory, list, sum), <-synced); err != nil {
		return err
	}
	return s.publishLargeCopy(k, size, true, label, func(path string) error {
		// The slot stays stored even if this fails or the copy is deleted, because a crash may bring the copy back.
		t := s.assemblies
		t.mutex.Lock()
		t.slots[path], target.isStored[target.offset] = target, true
		target.referenceCount++
		t.mutex.Unlock()
		return s.fs.Rename(directory, path+partsSuffix)
	})
}

// releaseSlot ends an upload's use of its slot. writer is nil if nothing was written.
func (s *Store) releaseSlot(target slot, writer *blockWriter) {
	t := s.assemblies
	t.mutex.Lock()
	isStored := target.isStored[target.offset]
	t.mutex.Unlock()
	if !isStored && writer != nil {
		_ = punchHole(writer.data, target.offset, target.key.partSize) // The space returns with the assembly otherwise.
	}
	t.mutex.Lock()
	if target.writerCount--; !isStored {
		delete(target.isStored, target.offset)
	}
	t.mutex.Unlock()
	s.releaseAssembly(target.assembly)
}

// forgetSlot follows the removal of the large copy at path, which need not be a part.
func (s *Store) forgetSlot(path string) {
	t := s.assemblies
	t.mutex.Lock()
	removed, isPart := t.slots[path]
	delete(t.slots, path)
	t.mutex.Unlock()
	if isPart {
		s.releaseAssembly(removed.assembly)
	}
}

func (s *Store) releaseAssembly(a *assembly) {
	t := s.assemblies
	t.mutex.Lock()
	a.referenceCount--
	isLast := a.referenceCount == 0
	if isLast {
		t.closeAssembly(a)
	}
	t.mutex.Unlock()
	if isLast {
		s.removeBlockFile(a.path)
	}
}

// misplacedRun is consecutive sources of a composition that are not at their offsets in its assembly.
type misplacedRun struct {
	sources     []openCopy
	offset, end int64
}

// sealAssembly returns the assembly that holds all sources but those of runs, or nil.
// It closes that, so the caller is its only writer unless it is finished. The sources' references keep its file.
func (p *composition) sealAssembly() (a *assembly, runs []misplacedRun, isFinished bool) {
	t := p.store.assemblies
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var offset, misplacedSize int64
	for _, source := range p.sources {
		var current slot
		if source.large != nil {
			current = t.slots[source.large.path]
		}
		if current.assembly != nil && current.offset == offset && (a == nil || a == current.assembly) {
			a = current.assembly
		} else {
			if len(runs) == 0 || runs[len(runs)-1].end != offset {
				runs = append(runs, misplacedRun{offset: offset})
			}
			run := &runs[len(runs)-1]
			run.sources, run.end, misplacedSize = append(run.sources, source), offset+source.size, misplacedSize+source.size
		}
		offset += source.size
	}
	if a != nil && a.isFinished && a.end == p.size {
		return a, runs, true
	}
	if a == nil || t.open[a.key] != a || a.writerCount > 0 || a.end > p.size || misplacedSize > maxMisplacedSize {
		return nil, nil, false
	}
	t.closeAssembly(a)
	return a, runs, false
}

// publishAssembly completes the sources' assembly and links it as plain copy k, or returns errNotAssembled.
func (p *composition) publishAssembly(ctx context.Context, k key) error {
	s := p.store
	a, runs, isFinished := p.sealAssembly()
	if a == nil {
		return errNotAssembled
	}
	if isFinished {
		for _, run := range runs {
			if err := s.fillRun(ctx, a, nil, run); err != nil {
				return err
			}
		}
	} else if err := p.finishAssembly(ctx, a, runs); err != nil {
		return err
	}
	return s.publishLargeCopy(k, p.size, false, p.label, func(path string) error { return transferBlockFile(s.fs.Link, a.path, path) })
}

func (p *composition) finishAssembly(ctx context.Context, a *assembly, runs []misplacedRun) error {
	s := p.store
	writer, err := s.openBlockWriter(a.path)
	if err != nil {
		return err
	}
	defer writer.close()
	for _, run := range runs {
		if err := s.fillRun(ctx, a, writer, run); err != nil {
			return err
		}
	}
	// The file stays writable until OpenFile, so that the rewrite for a completion with other parts can free it.
	if err := errors.Join(writer.finish(p.size, p.checksum), writer.syncFiles()); err != nil {
		return err
	}
	s.assemblies.mutex.Lock()
	defer s.assemblies.mutex.Unlock()
	a.isFinished, a.end = true, p.size
	return nil
}

// fillRun writes run to a sealed assembly, or only compares it if writer is nil. A stored slot, that of a part which was sent again, must have the same bytes already.
func (s *Store) fillRun(ctx context.Context, a *assembly, writer *blockWriter, run misplacedRun) error {
	if writer != nil && s.space.checkFreeBytes(run.end-run.offset) != nil {
		return errNotAssembled
	}
	buffer, storedBuffer := chunkpool.Allocate(), chunkpool.Allocate()
	defer buffer.Release()
	defer storedBuffer.Release()
	reader := &sourceReader{store: s, sources: run.sources}
	for offset := run.offset; offset < run.end; offset += chunkSize {
		chunk := buffer.Memory[:min(chunkSize, run.end-offset)]
		if _, err := io.ReadFull(reader, chunk); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if writer != nil && !a.isStored[offset-offset%a.key.partSize] {
			if err := writer.writeChunk(chunk, offset); err != nil {
				return err
			}
		} else if stored := storedBuffer.Memory[:len(chunk)]; readBlocks(s.fs, a.path, a.end, stored, offset) != nil || !bytes.Equal(stored, chunk) {
			return errNotAssembled
		}
	}
	return nil
}
