package gunzip

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	maxMatchBytes = 258
	wideBytes     = 16
	// outputPaddingBytes is what one round of a loop over symbols can write after it has checked the output's limit.
	outputPaddingBytes = maxMatchBytes + 4*wideBytes

	storedBlock, fixedBlock, dynamicBlock = 0, 1, 2
	// noBlock is the state before the header of a block.
	noBlock = -1
	// fixedEndBits zeros are the code of endSymbol in a fixedBlock.
	fixedEndBits = 7
)

// inflater decodes one DEFLATE stream, and can stop after any symbol.
type inflater struct {
	// steps is first, because inflateSteps reads beyond its last entry.
	steps [1 << stepBits]step
	bitReader
	output []byte
	// size is the length of the output so far. No match may start before memberStart.
	size, memberStart int

	blockType   int
	isLastBlock bool
	// storedSize is what remains of a stored block.
	storedSize int
	// hasFixedCodes is set while the codes are those of a fixedBlock.
	hasFixedCodes               bool
	literals, distances, levels huffmanCode
	stepBuilder                 stepBuilder
}

func (d *inflater) startInflation() {
	d.memberStart, d.blockType, d.isLastBlock = d.size, noBlock, false
}

func (d *inflater) hasRoom() bool { return d.size+outputPaddingBytes <= len(d.output) }

// inflate decodes until the stream ends or is invalid, or the output is full. The caller checks isBeyondEnd first.
func (d *inflater) inflate() (isComplete, isValid bool) {
	for isValid = true; isValid && !d.isBeyondEnd(); {
		switch {
		case d.blockType == noBlock && d.isLastBlock:
			return true, true
		case d.blockType == noBlock:
			isValid = d.readBlockHeader()
		case !d.hasRoom():
			return false, true
		case d.blockType == storedBlock:
			d.copyStoredBytes()
		default:
			isValid = d.inflateSymbols()
		}
	}
	return false, false
}

func (d *inflater) readBlockHeader() bool {
	d.refill()
	d.isLastBlock, d.blockType = d.takeBits(1) == 1, d.takeBits(2)
	switch d.blockType {
	case storedBlock:
		d.takeBits(d.count % 8)
		size, complement := d.takeBits(16), d.takeBits(16)
		d.storedSize = size
		d.alignToByte()
		return size^complement == 0xffff
	case fixedBlock:
		// Some compressors end each member with an empty block, which needs no tables.
		if d.buffer&(1<<fixedEndBits-1) == 0 {
			d.takeBits(fixedEndBits)
			d.blockType = noBlock
			return true
		}
		d.hasFixedCodes = d.hasFixedCodes || d.buildCodes(fixedLengths, literalSymbolCount)
		return true
	case dynamicBlock:
		d.hasFixedCodes = false
		return d.readDynamicCodes()
	}
	return false
}

func (d *inflater) copyStoredBytes() {
	size := min(d.storedSize, len(d.output)-d.size)
	d.readBytes(d.output[d.size : d.size+size])
	if d.size, d.storedSize = d.size+size, d.storedSize-size; d.storedSize == 0 {
		d.blockType = noBlock
	}
}

var (
	fixedLengths = slices.Concat(
		bytes.Repeat([]byte{8}, 144), bytes.Repeat([]byte{9}, 112), bytes.Repeat([]byte{7}, 24), bytes.Repeat([]byte{8}, 8),
		bytes.Repeat([]byte{5}, distanceSymbolCount))
	// levelOrder is the order in which a block lists the lengths of the code for its code lengths.
	levelOrder = [...]byte{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
)

func (d *inflater) buildCodes(lengths []byte, literalCount int) bool {
	isValid := lengths[endSymbol] > 0 && d.literals.build(lengths[:literalCount], literalEntries[:], true) &&
		d.distances.build(lengths[literalCount:], distanceEntries[:], true)
	if isValid && usesSteps {
		d.stepBuilder.build(&d.steps, &d.literals, &d.distances)
	}
	return isValid
}

func (d *inflater) readDynamicCodes() bool {
	const maxLiteralCount, maxDistanceCount = 286, 30
	literalCount, distanceCount, levelCount := endSymbol+1+d.takeBits(5), 1+d.takeBits(5), 4+d.takeBits(4)
	var levelLengths [len(levelOrder)]byte
	for _, symbol := range levelOrder[:levelCount] {
		d.refill()
		levelLengths[symbol] = byte(d.takeBits(3))
	}
	if literalCount > maxLiteralCount || distanceCount > maxDistanceCount ||
		!d.levels.build(levelLengths[:], literalEntries[:], false) {
		return false
	}
	// A level has a code and extra bits of up to seven bits each.
	const maxLevelBits = 14
	lengths := make([]byte, 0, 2*literalSymbolCount)
	for len(lengths) < literalCount+distanceCount {
		if d.count < maxLevelBits {
			d.refill()
		}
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

// inflateSymbols decodes at least one symbol, if the output has room. It reports whether they are valid.
func (d *inflater) inflateSymbols() bool {
	if usesSteps && !inflateSteps(d) {
		return false
	}
	if !d.hasRoom() {
		return true
	}
	d.refill()
	// The compiler keeps local variables in registers.
	input, position, buffer, count := d.input, d.position, d.buffer, d.count
	output, size, isValid := d.output, d.size, true
	for {
		symbol := d.literals.table[buffer&tableMask]
		if symbol == 0 {
			symbol = d.literals.findEntry(buffer)
		}
		length := symbol.getValue(buffer)
		buffer, count = buffer>>symbol.getTotalBits(), count-symbol.getTotalBits()
		if symbol&literalKind != 0 {
			output[size] = byte(length)
			size++
		} else if symbol&rangeKind == 0 {
			d.blockType, isValid = noBlock, length == endValue
			break
		} else {
			if symbol = d.distances.table[buffer&tableMask]; symbol == 0 {
				symbol = d.distances.findEntry(buffer)
			}
			distance := symbol.getValue(buffer)
			buffer, count = buffer>>symbol.getTotalBits(), count-symbol.getTotalBits()
			source, end := size-distance, size+length
			if isValid = distance > 0 && source >= d.memberStart; !isValid {
				break
			}
			// Most matches fit in one move, which keeps the loop's branch out of their way.
			*(*[wideBytes]byte)(output[size : size+wideBytes]) = *(*[wideBytes]byte)(output[source : source+wideBytes])
			if length > min(distance, wideBytes) {
				// A round stores eight bytes, of which only the first distance are right if the match overlaps itself.
				for stride := min(distance, 8); size < end; size, source = size+stride, source+stride {
					binary.LittleEndian.PutUint64(output[size:size+8], binary.LittleEndian.Uint64(output[source:source+8]))
				}
			}
			size = end
		}
		if usesSteps || position+wordBytes > len(input) || size+outputPaddingBytes > len(output) {
			break
		}
		buffer |= binary.LittleEndian.Uint64(input[position:position+wordBytes]) << (count & 63)
		position, count = position+int((63-count)>>3), count|56
	}
	d.position, d.buffer, d.count, d.size = position, buffer, count, size
	return isValid
}
