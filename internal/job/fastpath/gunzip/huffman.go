package gunzip

import "math/bits"

const (
	maxCodeBits = 15
	// tableBits is the length of the longest codes that one lookup decodes.
	tableBits = 10
	tableMask = 1<<tableBits - 1

	literalSymbolCount, distanceSymbolCount = 288, 32
	endSymbol                               = 256
)

// entry describes a symbol, from the lowest byte up: the bits of its code and its extra bits together; the bits of its
// code, and its kind; and in two bytes its value, to which the extra bits are added. Zero is no symbol.
type entry uint32

const (
	literalKind entry = 1 << 15
	// rangeKind is a length or a distance.
	rangeKind entry = 1 << 14
	// The two kinds leave six bits for the code's length. The end of a block is the literal that does not fit in a byte.
	endValue = 1 << 8
)

func newEntry(kind entry, value, extraBits int) entry {
	return entry(value)<<16 | kind | entry(extraBits)
}

func (e entry) withCodeBits(count int) entry { return e + entry(count)<<8 + entry(count) }
func (e entry) getTotalBits() uint           { return uint(e & 63) }

// getValue takes the input's bits from the start of the symbol's code.
func (e entry) getValue(input uint64) int {
	return int(e>>16) + int(input&(1<<e.getTotalBits()-1)>>(e>>8&63))
}

// The entries of all symbols, without their codes' bits. The fixed codes include symbols that must not occur.
var literalEntries, distanceEntries = buildSymbolEntries()

func buildSymbolEntries() (literals [literalSymbolCount]entry, distances [distanceSymbolCount]entry) {
	const lengthCount, distanceCount = 29, 30
	for symbol := range endSymbol {
		literals[symbol] = newEntry(literalKind, symbol, 0)
	}
	literals[endSymbol] = newEntry(0, endValue, 0)
	for index, length := 0, 3; index < lengthCount; index++ {
		extraBits := max(index/4-1, 0)
		literals[endSymbol+1+index] = newEntry(rangeKind, length, extraBits)
		length += 1 << extraBits
	}
	literals[endSymbol+lengthCount] = newEntry(rangeKind, maxMatchBytes, 0)
	for index, distance := 0, 1; index < distanceCount; index++ {
		extraBits := max(index/2-1, 0)
		distances[index] = newEntry(rangeKind, distance, extraBits)
		distance += 1 << extraBits
	}
	return literals, distances
}

// huffmanCode is a canonical Huffman code.
type huffmanCode struct {
	// table is indexed by the next bits of the input. It holds zero for a longer code.
	table [1 << tableBits]entry
	// counts is indexed by code length, and sorted holds the symbols in the order of their codes.
	counts [maxCodeBits + 1]int
	sorted [literalSymbolCount]entry
}

// build accepts a complete code, and with allowsSingle also one with at most a single symbol, of one bit.
func (c *huffmanCode) build(lengths []byte, symbols []entry, allowsSingle bool) bool {
	clear(c.counts[:])
	for _, length := range lengths {
		c.counts[length]++
	}
	var offsets [maxCodeBits + 2]int
	unusedCodes := 1
	for length := 1; length <= maxCodeBits && unusedCodes >= 0; length++ {
		offsets[length+1], unusedCodes = offsets[length]+c.counts[length], 2*unusedCodes-c.counts[length]
	}
	if symbolCount := len(lengths) - c.counts[0]; unusedCodes != 0 && (!allowsSingle || symbolCount > 1 || symbolCount != c.counts[1]) {
		return false
	}
	for symbol, length := range lengths {
		if length > 0 {
			c.sorted[offsets[length]] = symbols[symbol].withCodeBits(int(length))
			offsets[length]++
		}
	}
	// Each step doubles the table, which repeats the shorter codes for both values of the new bit.
	c.table[0] = 0
	for length, code, index := 1, 0, 0; length <= tableBits; length, code = length+1, 2*code {
		copy(c.table[1<<(length-1):], c.table[:1<<(length-1)])
		for range c.counts[length] {
			c.table[bits.Reverse16(uint16(code))>>(16-length)] = c.sorted[index]
			code, index = code+1, index+1
		}
	}
	return true
}

// findEntry decodes a code of any length, bit by bit.
func (c *huffmanCode) findEntry(input uint64) entry {
	code, index := 0, 0
	for _, count := range c.counts[1:] {
		if code, input = 2*code+int(input&1), input>>1; code < count {
			return c.sorted[index+code]
		}
		code, index = code-count, index+count
	}
	return 0
}
