package blob

import (
	"context"
	"errors"
	"io"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// MaxComposeSources bounds the sources of one Compose.
	MaxComposeSources = 100_000
	// maxConcurrentVerifications bounds the sources that one Compose reads at a time.
	maxConcurrentVerifications = 4
	// packedPart is the block file that holds the bytes of all small sources.
	packedPart = outputPart + 1
)

// composition is the validated list of sources of one Compose.
type composition struct {
	store *Store
	// sources hold references to large copies. The data of small copies is not retained.
	sources          []openCopy
	size, packedSize int64
	// duplicatedSize is that of a single source that is no part, and so outlives the composition.
	duplicatedSize int64
	checksum       uint64
	label          []byte
}

// compose creates copy id from the assembly of its sources, or else from hard links to the large ones and a copy of the small ones.
func (s *Store) compose(ctx context.Context, request *blobpb.ComposeRequest) error {
	id, sources, sum, label := request.Id, request.Sources, request.Checksum, request.Label
	if len(sources) > MaxComposeSources {
		return rpc.Errorf(rpc.Invalid, "source count %d exceeds the limit of %d", len(sources), MaxComposeSources)
	}
	if s.hasCopy(ctx, id, sum) {
		return nil // The sources may have been deleted since.
	}
	p := &composition{store: s, label: label}
	defer p.releaseSources()
	for _, source := range sources {
		if err := p.addSource(ctx, source); err != nil {
			return err
		}
	}
	k := makeKey(id)
	if err := compareChecksums(k, p.checksum, sum); err != nil {
		return err
	}
	if p.size > p.packedSize {
		if err := s.space.checkCapacity(p.duplicatedSize); err != nil && !request.IsSourceTemporary {
			return err
		}
		if err := p.verifySources(ctx); err != nil {
			return err
		}
		if err := p.publishAssembly(ctx, k); !errors.Is(err, errNotAssembled) {
			return classifyWriteError(err)
		}
		// A source at the file system's limit of hard links is copied instead.
		if err := p.linkSources(k); !errors.Is(err, syscall.EMLINK) {
			return classifyWriteError(err)
		}
	}
	return s.storeStream(id, &sourceReader{store: s, sources: p.sources}, p.size, sum, label)
}

func (p *composition) addSource(ctx context.Context, id *blobpb.WriteID) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if _, err := p.store.findIntactEntry(makeKey(id)); err != nil {
		return err
	}
	o, err := p.store.open(makeKey(id))
	if err != nil || o.size == 0 {
		return err
	}
	if p.duplicatedSize = 0; len(p.sources) == 0 && !hasPartLabel(o) {
		p.duplicatedSize = o.size
	}
	o.data, o.label = nil, nil
	p.sources = append(p.sources, o)
	p.size += o.size
	p.checksum = checksum.CRC64NVME.Combine(p.checksum, o.checksum, o.size)
	if o.large == nil {
		p.packedSize += o.size
	}
	return nil
}

func hasPartLabel(o openCopy) bool {
	var label blobpb.Label
	encoded, err := o.readLabel()
	return err == nil && label.UnmarshalVT(encoded) == nil && label.UploadId != ""
}

// verifySources reads the large sources, because linking them reads no byte. It continues
// after damage, so that the caller's next check finds every damaged source flagged.
func (p *composition) verifySources(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentVerifications)
	for _, source := range p.sources {
		if source.large != nil {
			group.Go(func() error { return source.large.verifyOnDisk(ctx) })
		}
	}
	return group.Wait()
}

func (p *composition) releaseSources() {
	for _, source := range p.sources {
		source.release()
	}
}

func (p *composition) linkSources(k key) error {
	s := p.store
	if first := p.sources[0].large; len(p.sources) == 1 && first.isPlain() {
		return s.publishLargeCopy(k, p.size, false, p.label, func(path string) error {
			return transferBlockFile(s.fs.Link, first.path, path)
		})
	}
	directory := s.makeIncomingPath()
	defer s.removePaths(directory)
	if err := s.fs.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	var (
		list         extents
		smallSources []openCopy
		packedOffset int64
		links        = partLinks{directory: directory, nextPart: packedPart + 1, assemblyParts: map[uint64]int64{}}
	)
	for _, source := range p.sources {
		if source.large == nil {
			list = list.appendExtent(extent{part: packedPart, partSize: p.packedSize, offset: packedOffset, length: source.size})
			smallSources, packedOffset = append(smallSources, source), packedOffset+source.size
			continue
		}
		linked, err := links.linkExtents(source.large)
		if err != nil {
			return err
		}
		for _, e := range linked {
			list = list.appendExtent(e)
		}
	}
	if err := p.writePackedPart(directory, smallSources); err != nil {
		return err
	}
	if err := s.writeManifest(directory, list, p.checksum); err != nil {
		return err
	}
	return s.publishLargeCopy(k, p.size, true, p.label, func(path string) error { return s.fs.Rename(directory, path+partsSuffix) })
}

func (p *composition) writePackedPart(directory string, sources []openCopy) error {
	if len(sources) == 0 {
		return nil
	}
	s := p.store
	u := s.newUpload(p.packedSize)
	defer u.release()
	if err := u.writeFrom(&sourceReader{store: s, sources: sources}, p.packedSize); err != nil {
		return err
	}
	if err := errors.Join(u.writer.finish(u.size, u.checksum), u.writer.syncFiles()); err != nil {
		return err
	}
	return transferBlockFile(s.fs.Rename, u.path, s.getPartPath(directory, packedPart))
}

// partLinks numbers the block files in the directory of a new composed copy.
type partLinks struct {
	directory string
	nextPart  int64
	// assemblyParts has the number of each assembly, by inode. With one link, freeConsumedPrefix can tell that no other copy has one.
	assemblyParts map[uint64]int64
}

// linkExtents links the block files of c, and returns their extents.
func (l *partLinks) linkExtents(c *largeCopy) ([]extent, error) {
	c.layoutMutex.RLock()
	defer c.layoutMutex.RUnlock()
	linked := make([]extent, len(c.extents))
	newParts := map[int64]int64{}
	if first := c.extents[0]; first.part == slotPart {
		if inode := statInode(c.store.fs, c.getExtentPath(first)+dataSuffix); inode != nil {
			if part, found := l.assemblyParts[inode.Ino]; found {
				newParts[slotPart] = part
			} else {
				l.assemblyParts[inode.Ino] = l.nextPart
			}
		}
	}
	for i, e := range c.extents {
		if _, found := newParts[e.part]; !found {
			if err := transferBlockFile(c.store.fs.Link, c.getExtentPath(e), c.store.getPartPath(l.directory, l.nextPart)); err != nil {
				return nil, err
			}
			newParts[e.part] = l.nextPart
			l.nextPart++
		}
		e.part = newParts[e.part]
		linked[i] = e
	}
	return linked, nil
}

// sourceReader reads the concatenation of a composition's sources.
type sourceReader struct {
	store   *Store
	sources []openCopy
	// offset is the position in the first source.
	offset int64
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	if len(r.sources) == 0 {
		return 0, io.EOF
	}
	source := r.sources[0]
	if source.large == nil {
		reopened, err := r.store.open(source.key)
		if err != nil {
			return 0, err
		}
		defer reopened.release()
		if err := reopened.compareContent(source.size, source.checksum); err != nil {
			return 0, err
		}
		source = reopened
	}
	read, err := source.readRange(r.offset, min(int64(len(buffer)), chunkSize, source.size-r.offset), throughCache)
	defer read.Buffer.Release()
	if r.offset += int64(len(read.Data)); r.offset == source.size {
		r.sources, r.offset = r.sources[1:], 0
	}
	return copy(buffer, read.Data), err
}
