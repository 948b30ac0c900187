package filter

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
)

const (
	// SortRunBytes is the memory of a Sorter's records, and later that of the buffers from which it merges them.
	SortRunBytes = 16 << 20
	// minMergeBytes is the smallest such buffer, which bounds the number of runs.
	minMergeBytes = 4 << 10
	// maxMergedRecordBytes bounds the sum of each run's largest record, of which the merge holds up to four copies.
	maxMergedRecordBytes = SortRunBytes / 2
	// entryBytes is what a line costs besides its record.
	entryBytes       = 32
	sortedChunkBytes = 128 << 10
)

var errUnsortable = errors.New("a line is too long, has an ambiguous number, or the input has too many runs")

// SpillFile is an empty temporary file.
type SpillFile interface {
	io.Writer
	io.ReaderAt
}

// Sorter is sort for an input of any size. It writes sorted runs of lines to a file, and merges them in one pass.
// After an error its earlier output is void too.
type Sorter struct {
	run          sortRun
	maxRunBytes  int
	partialLine  []byte
	output       sortedOutput
	hasInputLeft bool
	// unwritten are the entries that ReadChunk has yet to return, if there is only one run.
	unwritten []sortEntry

	createFile func() (SpillFile, error)
	file       SpillFile
	fileSize   int64
	// mergedRecordBytes is the sum that maxMergedRecordBytes bounds.
	mergedRecordBytes int
	// cursors has one element for each run in file. After the input's end it is a heap of those with a line left.
	cursors []*runCursor
}

// runCursor reads the lines of one run.
type runCursor struct {
	number      int
	offset, end int64
	// unread is the part of buffer that follows the current line.
	buffer, unread []byte
	// record is the current line's, and starts with keySize bytes of keys. digit is the result of loadDigit.
	record  []byte
	keySize int
	digit   uint64
}

// NewSorter returns nil unless it can reproduce sort with these arguments, which read stdin.
func NewSorter(arguments []string, createFile func() (SpillFile, error)) *Sorter {
	options, operands := programs["sort"].parseOptions(arguments)
	if slices.Equal(operands, []string{"-"}) {
		operands = nil
	}
	order := parseSortOrder(options, operands)
	if options == nil || order == nil {
		return nil
	}
	return &Sorter{run: sortRun{sortOrder: order}, maxRunBytes: SortRunBytes, hasInputLeft: true, createFile: createFile}
}

// AddInput takes the next part of the input.
func (s *Sorter) AddInput(input []byte) error {
	for end := bytes.IndexByte(input, '\n'); end >= 0; end = bytes.IndexByte(input, '\n') {
		line := input[:end]
		if input = input[end+1:]; len(s.partialLine) > 0 {
			line = append(s.partialLine, line...)
			s.partialLine = line[:0]
		}
		if err := s.addLine(line); err != nil {
			return err
		}
	}
	if s.partialLine = append(s.partialLine, input...); len(s.partialLine) > MaxOutputBytes {
		return errUnsortable
	}
	return nil
}

func (s *Sorter) addLine(line []byte) error {
	run := &s.run
	if len(run.records) > s.maxRunBytes/64 && cap(run.records) < s.maxRunBytes {
		run.records = slices.Grow(run.records, s.maxRunBytes) // append alone would copy each byte five times.
	}
	if !run.addLine(line) {
		return errUnsortable
	}
	if len(run.records)+entryBytes*len(run.entries) < s.maxRunBytes {
		return nil
	}
	return s.spillRun()
}

func (s *Sorter) spillRun() (err error) {
	compareSizes := func(first, second sortEntry) int { return cmp.Compare(first.size, second.size) }
	largest := slices.MaxFunc(s.run.entries, compareSizes)
	s.mergedRecordBytes += int(largest.size)
	if len(s.cursors) >= SortRunBytes/minMergeBytes || s.mergedRecordBytes > maxMergedRecordBytes {
		return errUnsortable
	}
	if s.file == nil {
		if s.file, err = s.createFile(); err != nil {
			return err
		}
	}
	s.run.sortRecords()
	cursor, output := &runCursor{number: len(s.cursors), offset: s.fileSize}, sortedOutput{text: s.output.text}
	for entries := s.run.entries; len(entries) > 0 && err == nil; output.text = output.text[:0] {
		entries = s.run.appendLines(&output, entries, sortedChunkBytes)
		s.fileSize += int64(len(output.text))
		_, err = s.file.Write(output.text)
	}
	cursor.end, s.cursors, s.output.text = s.fileSize, append(s.cursors, cursor), output.text
	s.run.records, s.run.entries = s.run.records[:0], s.run.entries[:0]
	return err
}

func (s *Sorter) endInput() error {
	if s.hasInputLeft = false; len(s.partialLine) > 0 {
		if err := s.addLine(s.partialLine); err != nil {
			return err
		}
	}
	if s.file == nil {
		s.run.sortRecords()
		s.unwritten = s.run.entries
		return nil
	}
	if len(s.run.entries) > 0 {
		if err := s.spillRun(); err != nil {
			return err
		}
	}
	buffers := s.run.records[:cap(s.run.records)]
	size := min(len(buffers)/len(s.cursors), sortedChunkBytes)
	for index, cursor := range s.cursors {
		cursor.buffer = buffers[index*size:][:size:size]
		if err := s.advanceCursor(cursor); err != nil {
			return err
		}
	}
	slices.SortFunc(s.cursors, s.compareCursors)
	return nil
}

// ReadChunk ends the input, and returns the next part of the output, or io.EOF. That is valid until the next call.
func (s *Sorter) ReadChunk() ([]byte, error) {
	if s.hasInputLeft {
		if err := s.endInput(); err != nil {
			return nil, err
		}
	}
	if len(s.unwritten)+len(s.cursors) == 0 {
		return nil, io.EOF
	}
	s.output.text = s.output.text[:0]
	s.unwritten = s.run.appendLines(&s.output, s.unwritten, sortedChunkBytes)
	for size := 0; len(s.cursors) > 0 && size < sortedChunkBytes; s.restoreHeap() {
		first := s.cursors[0]
		s.output.addRecord(s.run.sortOrder, first.record[:first.keySize], first.record[first.keySize:])
		if size += len(first.record) + 1; len(first.unread) == 0 && first.offset == first.end {
			last := len(s.cursors) - 1
			s.cursors[0], s.cursors = s.cursors[last], s.cursors[:last]
		} else if err := s.advanceCursor(first); err != nil {
			return nil, err
		}
	}
	return s.output.text, nil
}

// advanceCursor takes a run that has another line.
func (s *Sorter) advanceCursor(c *runCursor) error {
	end := bytes.IndexByte(c.unread, '\n')
	for ; end < 0; end = bytes.IndexByte(c.unread, '\n') {
		if c.offset == c.end {
			return io.ErrUnexpectedEOF
		}
		if len(c.unread) == len(c.buffer) {
			c.buffer = make([]byte, 2*len(c.buffer)+1)
		}
		keptSize := copy(c.buffer, c.unread)
		c.unread = c.buffer[:keptSize+int(min(int64(len(c.buffer)-keptSize), c.end-c.offset))]
		count, _ := s.file.ReadAt(c.unread[keptSize:], c.offset)
		if c.offset += int64(count); keptSize+count < len(c.unread) {
			return io.ErrUnexpectedEOF
		}
	}
	line := c.unread[:end]
	if c.unread = c.unread[end+1:]; len(s.run.keys) == 0 {
		c.record = line
	} else {
		keys, _ := s.run.appendKeys(c.record[:0], line, c.number) // It has accepted the line before.
		c.record, c.keySize = append(keys, line...), len(keys)
	}
	c.digit = loadDigit(c.record)
	return nil
}

func (s *Sorter) compareCursors(first, second *runCursor) (order int) {
	if first.digit < second.digit {
		order = -1
	} else if order = 1; first.digit == second.digit {
		order = bytes.Compare(first.record, second.record)
	}
	if s.run.isReversed {
		return -order
	}
	return order
}

// restoreHeap follows a change of the first cursor.
func (s *Sorter) restoreHeap() {
	heap := s.cursors
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && s.compareCursors(heap[child+1], heap[child]) < 0 {
			child++
		}
		if s.compareCursors(heap[parent], heap[child]) <= 0 {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}
