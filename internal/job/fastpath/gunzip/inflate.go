package gunzip

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	maxMatchBytes = 258
	wideBytes     = 16
	// outputPaddingBytes is what one step of inflateSymbols can write beyond the output's limit.
	outputPaddingBytes = maxMatchBytes + 16

	storedBlock, fixedBlock, dynamicBlock = 0, 1, 2
)

// bitReader reads input from the lowest bit of each byte.
type bitReader struct {
	input []byte
	// buffer has count bits, which precede the byte at position.
	position int
	buffer   uint64
	count    uint
}

// refill buffers at least 56 bits, unless the input has ended.
func (r *bitReader) refill() bool {
	if r.position+8 > len(r.input) {
		return false
	}
	r.buffer |= binary.LittleEndian.Uint64(r.input[r.position:]) << r.count
	r.position, r.count = r.position+int(63-r.count)/8, r.count|56
	return true
}

// takeBits consumes bits that are buffered.
func (r *bitReader) takeBits(count uint) int {
	value := int(r.buffer & (1<<count - 1))
	r.buffer, r.count = r.buffer>>count, r.count-count
	return value
}

// alignToByte empties the buffer, and returns the position of the first byte of which no bit has been consumed.
func (r *bitReader) alignToByte() int {
	r.position, r.buffer, r.count = r.position-int(r.count/8), 0, 0
	return r.position
}

func (d *Decoder) inflateBlocks() bool {
	for d.refill() {
		isLast, ok := d.takeBits(1) == 1, false
		switch d.takeBits(2) {
		case storedBlock:
			ok = d.copyStoredBlock()
		case fixedBlock:
			ok = d.buildCodes(fixedLengths, literalSymbolCount) && d.inflateSymbols()
		case dynamicBlock:
			ok = d.readDynamicCodes() && d.inflateSymbols()
		}
		if isLast || !ok {
			return ok
		}
	}
	return false
}

func (d *Decoder) copyStoredBlock() bool {
	if d.alignToByte(); !d.refill() {
		return false
	}
	size, complement := d.takeBits(16), d.takeBits(16)
	if size^complement != 0xffff || d.alignToByte()+size > len(d.input) || d.size+size > len(d.output) {
		return false
	}
	d.size += copy(d.output[d.size:], d.input[d.position:d.position+size])
	d.position += size
	return true
}

var (
	fixedLengths = slices.Concat(
		bytes.Repeat([]byte{8}, 144), bytes.Repeat([]byte{9}, 112), bytes.Repeat([]byte{7}, 24), bytes.Repeat([]byte{8}, 8),
		bytes.Repeat([]byte{5}, distanceSymbolCount))
	// levelOrder is the order in which a block lists the lengths of the code for its code lengths.
	levelOrder = [...]byte{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
)

func (d *Decoder) buildCodes(lengths []byte, literalCount int) bool {
	return d.literals.build(lengths[:literalCount], literalEntries[:], false) && d.distances.build(lengths[literalCount:], distanceEntries[:], true)
}

func (d *Decoder) readDynamicCodes() bool {
	const maxLiteralCount, maxDistanceCount = 286, 30
	literalCount, distanceCount, levelCount := endSymbol+1+d.takeBits(5), 1+d.takeBits(5), 4+d.takeBits(4)
	var levelLengths [len(levelOrder)]byte
	for _, symbol := range levelOrder[:levelCount] {
		if !d.refill() {
			return false
		}
		levelLengths[symbol] = byte(d.takeBits(3))
	}
	if literalCount > maxLiteralCount || distanceCount > maxDistanceCount || !d.levels.build(levelLengths[:], literalEntries[:], false) {
		return false
	}
	lengths := make([]byte, 0, 2*literalSymbolCount)
	for len(lengths) < literalCount+distanceCount && d.refill() {
		level := d.levels.table[d.buffer&tableMask]
		d.takeBits(level.getTotalBits())
		length, repeatCount := byte(level.getValue(0)), 1
		switch {
		case length == 16 && len(lengths) == 0:
			return false
		case length == 16:
			length, repeatCount = lengths[len(lengths)-1], 3+d.takeBits(2)
		case length == 17:
			length, repeatCount = 0, 3+d.takeBits(3)
		case length == 18:
			length, repeatCount = 0, 11+d.takeBits(7)
		}
		for range repeatCount {
			lengths = append(lengths, length)
		}
	}
	return len(lengths) == literalCount+distanceCount && d.buildCodes(lengths, literalCount)
}

// inflateSymbols decodes to the end of a block. It repeats refill on local variables, which the compiler keeps in registers.
func (d *Decoder) inflateSymbols() bool {
	input, position, buffer, count := d.input, d.position, d.buffer, d.count
	output, size := d.output, d.size
	for position+8 <= len(input) && size+outputPaddingBytes <= len(output) {
		buffer |= binary.LittleEndian.Uint64(input[position:position+8]) << (count & 63)
		position, count = position+int((63-count)>>3), count|56
		symbol := d.literals.table[buffer&tableMask]
		if symbol == 0 {
			symbol = d.literals.findEntry(buffer)
		}
		length := symbol.getValue(buffer)
		buffer, count = buffer>>symbol.getTotalBits(), count-symbol.getTotalBits()
		if symbol&literalKind != 0 {
			output[size] = byte(symbol >> 16)
			size++
			for ; count >= tableBits; size++ {
				if symbol = d.literals.table[buffer&tableMask]; symbol&literalKind == 0 {
					break
				}
				output[size], buffer, count = byte(symbol>>16), buffer>>symbol.getTotalBits(), count-symbol.getTotalBits()
			}
			continue
		}
		if symbol&rangeKind == 0 {
			d.position, d.buffer, d.count, d.size = position, buffer, count, size
			return length == endValue
		}

		if symbol = d.distances.table[buffer&tableMask]; symbol == 0 {
			symbol = d.distances.findEntry(buffer)
		}
		distance := symbol.getValue(buffer)
		buffer, count = buffer>>symbol.getTotalBits(), count-symbol.getTotalBits()
		source, end := size-distance, size+length
		if distance == 0 || source < d.memberStart {
			return false
		}
		// Most matches fit in one move, which keeps the loop's branch out of their way.
		*(*[wideBytes]byte)(output[size : size+wideBytes]) = *(*[wideBytes]byte)(output[source : source+wideBytes])
		if length > min(distance, wideBytes) {
			// A step stores eight bytes, of which only the first distance are right if the match overlaps itself.
			for step := min(distance, 8); size < end; size, source = size+step, source+step {
				binary.LittleEndian.PutUint64(output[size:size+8], binary.LittleEndian.Uint64(output[source:source+8]))
			}
		}
		size = end
	}
	return false
}
