// Package wal is a write-ahead log of opaque frames in preallocated, recycled segment files.
//
// All integers are little-endian:
//
//	segment: "MBWL" | version u32 | number u64 | salt u64 | previous segment's length u64 | 0 u32 | CRC-32C u32 | frames
//	frame:   salt+offset u64 | CRC-32C of the rest u32 | payload length u32 | payload | zeros to a multiple of 8
//
// The salt is random for each use of a file, so neither the old contents of a recycled file nor
// a payload can pass for a frame. Each frame is synced before the next is written. A crash can
// therefore tear only the last one, and invalid bytes that precede a valid frame are damage.
// Damage to the last frame cannot be told from a torn write.
//
// Append and Close belong to one goroutine. Truncate may run on one other.
package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/durable"
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
	// maxSpareCount bounds the truncated segments kept for reuse. Overwriting
	// allocated blocks lets fdatasync skip the file system's journal.
	maxSpareCount = 32
	// zeroFillsPerSegment is the number of steps in which a new segment is filled ahead of its frames.
	zeroFillsPerSegment = 32
	// maxRetainedBufferBytes bounds the encoding buffer kept between frames.
	maxRetainedBufferBytes = 4 << 20
)

// zeros is never modified.
var zeros [256 << 10]byte

// Payload is a message that encodes itself, as vtprotobuf messages do.
type Payload interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Log is an open write-ahead log.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes int
	// unreadableSegments is constant after Open.
	unreadableSegments []uint64

	file   vfs.File
	header segmentHeader
	offset int
	// writtenBytes is the size of the file, all of whose blocks have been written at some time.
	writtenBytes int
	buffer       []byte
	failure      error

	mutex    sync.Mutex
	segments []uint64
	spares   []string
}

// Open passes each intact frame to replay, oldest first; replay may keep the payload.
// It skips damaged frames and segments, and describes each in damage.
func Open(fs vfs.FS, directory string, segmentBytes int, replay func(payload []byte) error) (log *Log, damage []string, err error) {
	return replaySegments(fs, directory, segmentBytes, replay, true)
}

// Reopen is Open for a disk that has just failed. It returns a read error, which may pass, instead of skipping the segment.
func Reopen(fs vfs.FS, directory string, segmentBytes int, replay func(payload []byte) error) (log *Log, damage []string, err error) {
	return replaySegments(fs, directory, segmentBytes, replay, false)
}

func replaySegments(fs vfs.FS, directory string, segmentBytes int, replay func(payload []byte) error, skipsUnreadable bool) (log *Log, damage []string, err error) {
	log = &Log{fs: fs, directory: directory, segmentBytes: segmentBytes}
	if err := log.listSegments(); err != nil {
		return nil, nil, err
	}
	// The valid prefix of the last segment read, or nil if its header is damaged.
	var contents []byte
	for position, number := range log.segments {
		path := log.getPath(number, segmentSuffix)
		data, err := readFile(fs, path)
		if durable.IsDamageError(err) {
			if !skipsUnreadable {
				return nil, nil, fmt.Errorf("%w; the segment is skipped once every group serves without this node, or after a restart of the node", err)
			}
			damage, log.unreadableSegments = append(damage, err.Error()), append(log.unreadableSegments, number)
		} else if err != nil {
			return nil, nil, err
		}
		header, intact, err := decodeSegmentHeader(data)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		switch {
		case !intact || header.number != number:
			damage = append(damage, path+": invalid header")
			log.header, contents = segmentHeader{number: number}, nil
			continue
		case position > 0 && number != log.header.number+1:
			damage = append(damage, path+": the preceding segment is absent")
		case contents != nil && header.previousLength != uint64(len(contents)):
			damage = append(damage, fmt.Sprintf("%s: the preceding segment has %d valid bytes, expected %d", path, len(contents), header.previousLength))
		}
		end := segmentHeaderBytes
		for offset := end; offset < len(data); {
			payload, intact := decodeFrame(data, header.salt, offset)
			if !intact {
				offset += frameAlignment
				continue
			}
			if offset != end {
				damage = append(damage, fmt.Sprintf("%s: bytes %d to %d are invalid", path, end, offset))
			}
			if err := replay(payload); err != nil {
				return nil, nil, fmt.Errorf("%s at offset %d: %w", path, offset, err)
			}
			offset += computeFrameBytes(len(payload))
			end = offset
		}
		log.header, contents = header, data[:end]
	}
	if contents == nil {
		err = log.startSegment()
	} else {
		// After a kill or a failed fsync, the page cache can hold frames that the disk does not.
		// Only a new file makes them durable. It also removes a torn frame, and takes the current format version.
		copy(contents, log.header.encode())
		err = log.installSegment(log.header, contents)
	}
	if err != nil {
		return nil, nil, err
	}
	return log, damage, nil
}

func (l *Log) listSegments() error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			if err := l.fs.Remove(l.fs.PathJoin(l.directory, name)); err != nil && !durable.IsDamageError(err) {
				return err
			}
		} else if number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64); err == nil {
			l.segments = append(l.segments, number)
		}
	}
	slices.Sort(l.segments)
	return nil
}

// Append writes and syncs one frame, and returns its segment number. After an
// error every later call fails: a repeated fsync can succeed without the data.
func (l *Log) Append(payload Payload) (segment uint64, err error) {
	if l.failure == nil {
		l.failure = l.writeFrame(payload)
	}
	return l.header.number, l.failure
}

func (l *Log) writeFrame(payload Payload) error {
	payloadBytes := payload.SizeVT()
	if payloadBytes > math.MaxUint32 {
		return fmt.Errorf("frame of %d bytes exceeds the limit of %d", payloadBytes, math.MaxUint32)
	}
	frameBytes := computeFrameBytes(payloadBytes)
	if l.offset > segmentHeaderBytes && l.offset+frameBytes > l.segmentBytes {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	frame := slices.Grow(l.buffer[:0], frameBytes)[:frameBytes]
	if cap(frame) <= maxRetainedBufferBytes {
		l.buffer = frame
	}
	if _, err := payload.MarshalToSizedBufferVT(frame[frameHeaderBytes : frameHeaderBytes+payloadBytes]); err != nil {
		return err
	}
	encodeFrameHeader(frame, payloadBytes, l.header.salt, l.offset)
	l.fillAhead(l.offset + frameBytes)
	if _, err := l.file.Write(frame); err != nil {
		return err
	}
	l.offset += frameBytes
	return l.file.SyncData()
}

// fillAhead writes zeros after a frame that extends the file to end, so that the next frames overwrite
// blocks as in a recycled segment. That halves the time of their syncs; see journal/raft-log.md.
func (l *Log) fillAhead(end int) {
	if count := min(l.segmentBytes/zeroFillsPerSegment, len(zeros), l.segmentBytes-end); end > l.writtenBytes && count > 0 {
		_, _ = l.file.WriteAt(zeros[:count], int64(end)) // The frames do not depend on it.
		l.writtenBytes = end + count
	}
}

func (l *Log) startSegment() error {
	header := segmentHeader{number: l.header.number + 1, salt: rand.Uint64(), previousLength: uint64(l.offset)}
	if err := l.installSegment(header, header.encode()); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, header.number)
	return nil
}

// installSegment atomically gives a segment these contents and makes it the current one.
func (l *Log) installSegment(header segmentHeader, contents []byte) error {
	temporaryPath := l.getPath(header.number, spareSuffix)
	file, err := l.openSpare(temporaryPath)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		l.writtenBytes = int(info.Size())
		_, err = file.Write(contents)
	}
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = l.fs.Rename(temporaryPath, l.getPath(header.number, segmentSuffix))
	}
	if err == nil {
		err = durable.SyncDirectory(l.fs, l.directory)
	}
	if err == nil {
		err = l.Close()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.header, l.offset = file, header, len(contents)
	return nil
}

func (l *Log) openSpare(path string) (vfs.File, error) {
	var spare string
	l.mutex.Lock()
	if len(l.spares) > 0 {
		spare, l.spares = l.spares[0], l.spares[1:]
	}
	l.mutex.Unlock()
	if spare != "" {
		return l.fs.ReuseForWrite(spare, path, vfs.WriteCategoryUnspecified)
	}
	file, err := l.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		// Not every file system can preallocate. A lack of space is reported by the write.
		_ = file.Preallocate(0, int64(l.segmentBytes))
	}
	return file, err
}

// Truncate discards the segments before firstSegment, which is a result of Append.
func (l *Log) Truncate(firstSegment uint64) error {
	for {
		l.mutex.Lock()
		number, recycle := l.segments[0], len(l.spares) < maxSpareCount
		l.mutex.Unlock()
		if number >= firstSegment {
			return nil
		}
		path, sparePath := l.getPath(number, segmentSuffix), l.getPath(number, spareSuffix)
		var err error
		switch {
		case slices.Contains(l.unreadableSegments, number):
			recycle = false
			_ = l.fs.Remove(path) // A file with a damaged inode cannot be removed, and the next Open skips it again.
		case recycle:
			err = l.fs.Rename(path, sparePath)
		default:
			err = l.fs.Remove(path)
		}
		if err != nil {
			return err
		}
		// A sync for each segment keeps the numbers contiguous after a crash.
		err = durable.SyncDirectory(l.fs, l.directory)
		l.mutex.Lock()
		l.segments = l.segments[1:]
		if recycle && err == nil {
			l.spares = append(l.spares, sparePath)
		}
		l.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// Close closes the current segment.
func (l *Log) Close() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}

func (l *Log) getPath(number uint64, suffix string) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%016x%s", number, suffix))
}

// readFile returns zeros for the part of the file after a read error.
func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}
