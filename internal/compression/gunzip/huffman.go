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

// codedSymbol has a symbol's code in the order in which the input has its bits.
type codedSymbol struct {
	entry
	code uint32
}

// huffmanCode is a canonical Huffman code.
type huffmanCode struct {
	// table is indexed by the next bits of the input. It holds zero for a longer code.
	table [1 << tableBits]entry
	// sorted holds the symbols in the order of their codes. The other arrays are indexed by code length.
	sorted     [literalSymbolCount]codedSymbol
	offsets    [maxCodeBits + 2]int
	firstCodes [maxCodeBits + 1]int
}

// build accepts a complete code, and with allowsSingle also one with at most a single symbol, of one bit.
func (c *huffmanCode) build(lengths []byte, symbols []entry, allowsSingle bool) bool {
	var counts [maxCodeBits + 1]int
	for _, length := range lengths {
		if length > 0 {
			counts[length&maxCodeBits]++
		}
	}
	code := 0
	for length := 1; length <= maxCodeBits; length++ {
		c.offsets[length+1], c.firstCodes[length] = c.offsets[length]+counts[length], 2*code
		code = 2*code + counts[length]
	}
	isSingle := c.offsets[maxCodeBits+1] == counts[1] && counts[1] <= 1
	if code != 1<<maxCodeBits && (!allowsSingle || !isSingle) {
		return false
	}
	offsets := c.offsets
	for symbol, length := range lengths {
		if length > 0 {
			index := offsets[length]
			reversed := bits.Reverse16(uint16(c.firstCodes[length]+index-c.offsets[length])) >> (16 - length)
			c.sorted[index] = codedSymbol{symbols[symbol].withCodeBits(int(length)), uint32(reversed)}
			offsets[length]++
		}
	}
	// Each round doubles the table, which repeats the shorter codes for both values of the new bit.
	c.table[0] = 0
	for length := 1; length <= tableBits; length++ {
		copy(c.table[1<<(length-1):], c.table[:1<<(length-1)])
		for _, symbol := range c.listSymbols(length) {
			c.table[symbol.code&tableMask] = symbol.entry
		}
	}
	return true
}

func (c *huffmanCode) listSymbols(codeBits int) []codedSymbol {
	return c.sorted[c.offsets[codeBits]:c.offsets[codeBits+1]]
}

// findEntry decodes a code that the table lacks.
func (c *huffmanCode) findEntry(input uint64) entry {
	reversed := int(bits.Reverse16(uint16(input)))
	for length := tableBits + 1; length <= maxCodeBits; length++ {
		if index := c.offsets[length] + reversed>>(16-length) - c.firstCodes[length]; index < c.offsets[length+1] {
			return c.sorted[index].entry
		}
	}
	return 0
}
