package filter

import "bytes"

const (
	// probeCount bytes of a literal are compared at each offset. In random DNA they all match once in 4,096 bytes.
	probeCount = 6
	// A longer literal could make the comparisons of candidates slow.
	maxProbedLiteralBytes = 64
)

// literal is a text to search for. bytes.Index looks for its first byte, and is slow on a small alphabet such as
// that of DNA.
type literal struct {
	text []byte
	// offsets select the probes, from the first byte to the last, and values has their bytes.
	offsets [probeCount]int
	values  [probeCount]byte
}

func newLiteral(text string) *literal {
	l := &literal{text: []byte(text)}
	for index := 0; index < probeCount && text != ""; index++ {
		l.offsets[index] = index * (len(text) - 1) / (probeCount - 1)
		l.values[index] = text[l.offsets[index]]
	}
	return l
}

// findIn is bytes.Index.
func (l *literal) findIn(text []byte) int {
	offset := 0
	for isCandidate := len(l.text) > 1 && len(l.text) <= maxProbedLiteralBytes; isCandidate; offset++ {
		var skippedSize int
		skippedSize, isCandidate = findCandidate(l, text[offset:])
		if offset += skippedSize; !isCandidate {
			break
		}
		if bytes.HasPrefix(text[offset:], l.text) {
			return offset
		}
	}
	if index := bytes.Index(text[offset:], l.text); index >= 0 {
		return offset + index
	}
	return -1
}
