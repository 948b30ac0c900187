package agent

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/shuffle"
)

const (
	// maxRunSize bounds the lines that a partitioner holds in memory.
	maxRunSize = 16 << 20
	// maxLineSize bounds one line of a partitioned output.
	maxLineSize        = 64 << 20
	minChecksummedSize = 32 << 10
)

var errLineTooLong = errors.New("a line is longer than the limit of 64 MiB for the input of several reducers")

// computePartition hashes the text before the line's first tab, or the whole line. line excludes its newline.
// All nodes must agree on this function for the duration of a job.
func computePartition(line []byte, partitionCount int) int {
	key, _, _ := bytes.Cut(line, []byte{'\t'})
	return int(uint64(checksum.ComputeBlock(key)*0x9e3779b1) * uint64(partitionCount) >> 32)
}

// partitioner reorders the lines written to it by partition, and keeps their order within each.
// Lines beyond runSize bytes are spilled in runs, each of which is ordered by partition.
type partitioner struct {
	partitions   [][]byte
	bufferedSize int
	runSize      int
	partialLine  []byte
	spill        *spool
	// runOffsets[run][partition] is the offset in spill at which that partition of that run starts; a last element ends the run.
	runOffsets [][]int64
	spillSize  int64
	// err is the first error of Write.
	err error
}

func newPartitioner(partitionCount int, spill *spool) *partitioner {
	return &partitioner{partitions: make([][]byte, partitionCount), runSize: maxRunSize, spill: spill}
}

func (p *partitioner) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0 && p.err == nil; {
		end := bytes.IndexByte(remainder, '\n') + 1
		line := remainder[:cmp.Or(end, len(remainder))]
		switch remainder = remainder[len(line):]; {
		case len(p.partialLine)+len(line)-min(end, 1) > maxLineSize:
			p.err = errLineTooLong
		case end == 0:
			p.partialLine = append(p.partialLine, line...)
		case len(p.partialLine) > 0:
			p.err = p.addLine(append(p.partialLine, line...))
			p.partialLine = p.partialLine[:0]
		default:
			p.err = p.addLine(line)
		}
	}
	if p.err != nil {
		return 0, p.err
	}
	return len(data), nil
}

// addLine takes a line with its newline, if it has one.
func (p *partitioner) addLine(line []byte) error {
	partition := &p.partitions[computePartition(bytes.TrimSuffix(line, []byte{'\n'}), len(p.partitions))]
	if cap(*partition)-len(*partition) < len(line) {
		*partition = slices.Grow(*partition, max(len(line), len(*partition))) // append alone would copy each byte five times.
	}
	*partition = append(*partition, line...)
	if p.bufferedSize += len(line); p.bufferedSize < p.runSize {
		return nil
	}
	if err := p.spill.moveToDisk(); err != nil {
		return err
	}
	offsets := make([]int64, 0, len(p.partitions)+1)
	for index, lines := range p.partitions {
		offsets = append(offsets, p.spillSize)
		if _, err := p.spill.Write(lines); err != nil {
			return err
		}
		p.spillSize += int64(len(lines))
		// The next run reuses a buffer that this one has mostly filled.
		if p.partitions[index] = lines[:0]; cap(lines) > 3*len(lines) {
			p.partitions[index] = nil
		}
	}
	p.runOffsets, p.bufferedSize = append(p.runOffsets, append(offsets, p.spillSize)), 0
	return nil
}

// isText reads the output again, which only one without a last newline needs. The order of its lines does not matter.
func (p *partitioner) isText() (bool, error) {
	var detector shuffle.TextDetector
	if p.spillSize > 0 {
		if _, err := io.Copy(&detector, io.NewSectionReader(p.spill.file, 0, p.spillSize)); err != nil {
			return false, err
		}
	}
	for _, lines := range p.partitions {
		_, _ = detector.Write(lines)
	}
	_, _ = detector.Write(p.partialLine)
	return detector.IsText(), nil
}

// writePartitions terminates the last line of text, writes the partitions to output in order and returns their sizes.
func (p *partitioner) writePartitions(output io.Writer) ([]int64, error) {
	if len(p.partialLine) > 0 {
		if isText, err := p.isText(); err != nil {
			return nil, err
		} else if isText {
			p.partialLine = append(p.partialLine, '\n')
		}
		if err := p.addLine(p.partialLine); err != nil {
			return nil, err
		}
	}
	sizes, buffer := make([]int64, len(p.partitions)), make([]byte, min(p.spillSize, 256<<10))
	for index, lines := range p.partitions {
		for _, offsets := range p.runOffsets {
			size := offsets[index+1] - offsets[index]
			count, err := io.CopyBuffer(struct{ io.Writer }{output}, io.NewSectionReader(p.spill.file, offsets[index], size), buffer)
			if err != nil || count != size {
				return nil, cmp.Or(err, io.ErrUnexpectedEOF)
			}
			sizes[index] += size
		}
		if _, err := output.Write(lines); err != nil {
			return nil, err
		}
		sizes[index] += int64(len(lines))
	}
	return sizes, nil
}

// computeChecksums follows writePartitions. It returns nil unless the output is a small blob, which
// has one checksum for all its bytes, and is large enough for a reducer to gain from reading only its part.
func (p *partitioner) computeChecksums() (checksums []uint32) {
	if len(p.runOffsets) > 0 || p.bufferedSize < minChecksummedSize || p.bufferedSize > blob.MaxSmallSize {
		return nil
	}
	for _, lines := range p.partitions {
		checksums = append(checksums, checksum.ComputeBlock(lines))
	}
	return checksums
}
