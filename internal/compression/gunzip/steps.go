package gunzip

// A decoder's time goes into two dependent lookups for each match, and into the branch between literals and matches,
// which the processor cannot predict. A step has neither: one lookup gives a whole match, or up to two literals, and
// either is one copy of wideBytes.

// stepBits is the number of the input's bits that select a step.
const stepBits = 11

// step has, from the lowest byte up: the bits that it consumes; those that precede the extra bits of its distance;
// the bytes that it writes; a zero; in two bytes its distance without the extra bits, or 0; and two literals.
// The step for two symbols is the sum of their parts.
//
// A slowStep has in its upper half the entry of the next symbol, or 0 if that has a longer code.
type step uint64

const (
	slowStep step = 1 << 31

	stepSizeShift, stepDistanceShift, stepLiteralShift = 16, 32, 48
)

// stepPart is one symbol of a step.
type stepPart struct {
	code uint32
	// value is the length, or the smallest distance.
	value uint32
	step  step
}

// partsByBits is indexed by the length of a part's code.
type partsByBits [stepBits + 1][]stepPart

func (p *partsByBits) add(codeBits int, code uint32, value int, fields step) {
	fields += step(codeBits)<<8 + step(codeBits)
	p[codeBits] = append(p[codeBits], stepPart{code: code, value: uint32(value), step: fields})
}

// stepBuilder keeps its memory from one block to the next.
type stepBuilder struct{ literals, lengths, distances partsByBits }

// build doubles the table for each further bit, and then adds the steps whose codes have that many bits.
func (b *stepBuilder) build(steps *[1 << stepBits]step, literals, distances *huffmanCode) {
	const mask = 1<<stepBits - 1
	for codeBits := range b.literals {
		b.literals[codeBits], b.lengths[codeBits] = b.literals[codeBits][:0], b.lengths[codeBits][:0]
		b.distances[codeBits] = b.distances[codeBits][:0]
	}
	steps[0] = slowStep
	for codeBits := 1; codeBits <= stepBits; codeBits++ {
		copy(steps[1<<(codeBits-1):], steps[:1<<(codeBits-1)])
		for _, symbol := range literals.listSymbols(codeBits) {
			steps[symbol.code&mask] = b.addFirstSymbol(symbol, codeBits)
		}
		for _, symbol := range distances.listSymbols(codeBits) {
			if distance := symbol.getValue(0); symbol.entry&rangeKind != 0 {
				extraBits := step(symbol.getTotalBits()) - step(codeBits)
				b.distances.add(codeBits, symbol.code, distance, step(distance)<<stepDistanceShift+extraBits)
			}
		}
		for firstBits := 1; firstBits < codeBits; firstBits++ {
			for _, second := range b.literals[codeBits-firstBits] {
				code, fields := second.code<<firstBits, second.step&(1<<stepLiteralShift-1)+step(second.value)<<56
				for _, first := range b.literals[firstBits] {
					steps[(code|first.code)&mask] = first.step + fields
				}
			}
			for _, distance := range b.distances[codeBits-firstBits] {
				for _, length := range b.lengths[firstBits] {
					// One copy cannot repeat its own bytes.
					if length.value <= distance.value {
						steps[(distance.code<<firstBits|length.code)&mask] = length.step + distance.step
					}
				}
			}
		}
	}
}

// addFirstSymbol returns the step for a literal or a length without a second symbol.
func (b *stepBuilder) addFirstSymbol(symbol codedSymbol, codeBits int) step {
	value, totalBits := symbol.getValue(0), int(symbol.getTotalBits())
	if symbol.entry&literalKind != 0 {
		b.literals.add(codeBits, symbol.code, value, 1<<stepSizeShift+step(value)<<stepLiteralShift)
		return b.literals[codeBits][len(b.literals[codeBits])-1].step
	}
	if symbol.entry&rangeKind != 0 && totalBits < stepBits {
		for extra := range min(1<<(totalBits-codeBits), wideBytes+1-value) {
			b.lengths.add(totalBits, symbol.code|uint32(extra)<<codeBits, value+extra, step(value+extra)<<stepSizeShift)
		}
	}
	return slowStep | step(symbol.entry)<<32
}
