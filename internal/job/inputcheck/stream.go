package inputcheck

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/mobula-store/mobula/internal/compression"
)

// Stream checks the files that are joined into a task's stdin. It gets each byte before the task can read it.
// Writing never fails: FindDamage reports any error.
type Stream struct {
	ctx    context.Context
	cancel context.CancelFunc

	// The fields below belong to the writer.
	offset  int64
	current streamPart
	// header is the start of current, until its format is known.
	header []byte
	// unsentSize is what the child process still expects of current.
	unsentSize int64

	mutex sync.Mutex
	// parts are the compressed ones. The child process starts with the first, and gets each one's size and bytes.
	parts    []streamPart
	pipe     *os.File
	isClosed bool
	err      error
	process  sync.WaitGroup
}

type streamPart struct {
	name any
	Range
	damage *Damage
	// copyContent, unless nil, writes the part's bytes again.
	copyContent func(context.Context, io.Writer) error
	// continuations follow the part without a gap, are binary and have no magic number, as the pieces of a file that split has cut.
	continuations []streamPart
}

// getJoinedEnd returns the end of the part's last continuation, or its own.
func (p streamPart) getJoinedEnd() int64 {
	if len(p.continuations) == 0 {
		return p.End
	}
	return p.continuations[len(p.continuations)-1].End
}

// NewStream returns a stream that the caller closes.
func NewStream(ctx context.Context) *Stream {
	s := &Stream{}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// StartPart precedes the size bytes of a file. Any further bytes before the next part are not checked.
// name is formatted only if the part is damaged.
func (s *Stream) StartPart(name any, size int64) { s.StartJoinablePart(name, size, nil) }

// StartJoinablePart is StartPart for a file that may be a piece of a larger one. If it is truncated, FindDamage checks it
// together with its continuations, whose bytes copyContent writes again.
func (s *Stream) StartJoinablePart(name any, size int64, copyContent func(context.Context, io.Writer) error) {
	s.current, s.header = streamPart{name: name, Range: Range{s.offset, s.offset + size}, copyContent: copyContent}, s.header[:0]
}

func (s *Stream) Write(data []byte) (int, error) {
	content := data[:max(0, min(int64(len(data)), s.current.End-s.offset))]
	s.offset += int64(len(data))
	if missingSize := int(min(compression.HeaderSize, s.current.End-s.current.Start)) - len(s.header); missingSize > 0 {
		count := min(missingSize, len(content))
		if s.header, content = append(s.header, content[:count]...), content[count:]; count == missingSize {
			s.classifyPart()
		}
	}
	s.sendContent(content)
	return len(data), nil
}

// classifyPart follows the header of the current part.
func (s *Stream) classifyPart() {
	isCompressed := compression.DetectFormat(s.header) != ""
	s.mutex.Lock()
	if last := len(s.parts) - 1; last >= 0 && s.parts[last].getJoinedEnd() == s.current.Start && !isCompressed {
		// A short last piece may look like text.
		if s.current.copyContent != nil && (isBinary(s.header) || len(s.header) < compression.HeaderSize) {
			s.parts[last].continuations = append(s.parts[last].continuations, s.current)
		}
	}
	if isCompressed = isCompressed && !s.isClosed; isCompressed {
		if s.parts = append(s.parts, s.current); len(s.parts) == 1 {
			s.startProcess()
		}
	}
	s.mutex.Unlock()
	if isCompressed {
		s.unsentSize = s.current.End - s.current.Start
		_, _ = s.pipe.Write(binary.NativeEndian.AppendUint64(nil, uint64(s.unsentSize)))
		s.sendContent(s.header)
	}
}

func isBinary(header []byte) bool {
	return bytes.IndexByte(header, 0) >= 0 || !utf8.Valid(header[:max(0, len(header)-utf8.UTFMax)])
}

func (s *Stream) sendContent(content []byte) {
	if s.unsentSize > 0 {
		s.unsentSize -= int64(len(content))
		_, _ = s.pipe.Write(content)
	}
}

// startProcess is called with the mutex.
func (s *Stream) startProcess() {
	var reader *os.File
	if reader, s.pipe, s.err = os.Pipe(); s.err != nil {
		return
	}
	s.process.Go(func() {
		err := runProcess(s.ctx, request{IsStream: true}, reader, func(next event) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if next.Damage != nil {
				s.parts[next.PartIndex].damage = next.Damage
			}
		})
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.err = err
	})
}

// FindDamage ends the check. It returns the first damage that lies in the first readSize bytes, and the name of its
// part.
func (s *Stream) FindDamage(ctx context.Context, readSize int64) (_ *Damage, name string, _ error) {
	defer context.AfterFunc(ctx, s.cancel)()
	s.finish()
	s.mutex.Lock()
	parts, streamErr := slices.Clone(s.parts), s.err
	s.mutex.Unlock()
	for _, part := range parts {
		if part.damage == nil || part.Start+part.damage.Offset > readSize {
			continue
		}
		if part.damage.IsTruncation && len(part.continuations) > 0 {
			if isDamaged, err := part.hasJoinedDamage(ctx, readSize); err != nil {
				return nil, "", err
			} else if !isDamaged {
				continue
			}
		}
		return part.damage, fmt.Sprint(part.name), nil
	}
	return nil, "", streamErr
}

// hasJoinedDamage reports whether the part and its continuations are no intact file. readSize is that of FindDamage.
func (p streamPart) hasJoinedDamage(ctx context.Context, readSize int64) (bool, error) {
	joined := NewStream(ctx)
	defer joined.Close()
	joined.StartPart(p.name, p.getJoinedEnd()-p.Start)
	for _, piece := range append([]streamPart{p}, p.continuations...) {
		if err := piece.copyContent(ctx, joined); err != nil {
			return false, fmt.Errorf("read %v again for its check: %w", piece.name, err)
		}
	}
	// If the task has stopped early, further pieces may be missing.
	damage, _, err := joined.FindDamage(ctx, math.MaxInt64)
	return damage != nil && (!damage.IsTruncation || p.getJoinedEnd() <= readSize), err
}

func (s *Stream) finish() {
	s.mutex.Lock()
	s.isClosed = true
	_ = s.pipe.Close() // It accepts nil, and interrupts a write.
	s.mutex.Unlock()
	s.process.Wait()
}

// Close may be called during Write, and more than once.
func (s *Stream) Close() {
	s.cancel()
	s.finish()
}

var errStreamEnded = errors.New("the task ended before this part did")

// partReader reads a number of bytes, and tells a pipe that is closed earlier from a truncated file.
type partReader struct{ io.LimitedReader }

func (r *partReader) Read(buffer []byte) (int, error) {
	count, err := r.LimitedReader.Read(buffer)
	if errors.Is(err, io.EOF) && r.N > 0 {
		err = errStreamEnded
	}
	return count, err
}

// checkParts is the child's side of a Stream.
func checkParts(ctx context.Context, pipe io.Reader, report func(event)) error {
	source, d := bufio.NewReaderSize(pipe, sourceBufferSize), new(decoder)
	for index := 0; ; index++ {
		part := &partReader{io.LimitedReader{R: source}}
		if binary.Read(source, binary.NativeEndian, &part.N) != nil {
			return nil //nolint:nilerr // The node has closed the pipe.
		}
		damage, err := d.checkFile(ctx, part, fullLimits)
		if damage != nil {
			report(event{Damage: damage, PartIndex: index})
		}
		if err == nil {
			_, err = io.Copy(io.Discard, part)
		}
		if errors.Is(err, errStreamEnded) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
