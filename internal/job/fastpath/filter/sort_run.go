package filter

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxSortedLineCount bounds the memory of a sort in one Call.
	maxSortedLineCount = 32 << 10
	// digitBytes of a record are compared at a time.
	digitBytes = 7
	// Fewer entries, or ones that have been split so often, are sorted by comparisons.
	minRadixCount, maxRadixLevel = 24, 32
	prefetchCount                = 16
)

// sortEntry locates a record.
type sortEntry struct {
	// digit is the result of loadDigit at some depth.
	digit       uint64
	start, size uint32
}

// sortRun holds records in memory.
type sortRun struct {
	*sortOrder
	// records has each record, followed by the size of its keys in four bytes.
	records          []byte
	entries, scratch []sortEntry
	// prefetchedSum keeps the compiler from removing the loads of prefetchRecords.
	prefetchedSum byte
}

// loadDigit returns the first digitBytes of rest, and below them its length up to digitBytes+1.
func loadDigit(rest []byte) uint64 {
	if len(rest) > digitBytes {
		return binary.BigEndian.Uint64(rest)&^0xff | (digitBytes + 1)
	}
	var padded [digitBytes + 1]byte
	copy(padded[:], rest)
	return binary.BigEndian.Uint64(padded[:]) | uint64(len(rest))
}

func (r *sortRun) addLine(line []byte) (ok bool) {
	start := len(r.records)
	r.records, ok = r.appendKeys(r.records, line, len(r.entries))
	keySize := len(r.records) - start
	r.records = append(r.records, line...)
	r.entries = append(r.entries, sortEntry{loadDigit(r.records[start:]), uint32(start), uint32(keySize + len(line))})
	r.records = binary.LittleEndian.AppendUint32(r.records, uint32(keySize))
	return ok
}

func (r *sortRun) getRecord(entry sortEntry) []byte { return r.records[entry.start:][:entry.size] }

// splitRecord returns the record's keys and its line.
func (r *sortRun) splitRecord(entry sortEntry) (keys, line []byte) {
	record, keySize := r.getRecord(entry), binary.LittleEndian.Uint32(r.records[entry.start+entry.size:])
	return record[:keySize], record[keySize:]
}

// sortRecords puts the entries in the order of the output.
func (r *sortRun) sortRecords() {
	r.scratch = slices.Grow(r.scratch[:0], len(r.entries))[:len(r.entries)]
	if r.sortEntries(r.entries, 0, 0); r.isReversed {
		slices.Reverse(r.entries)
	}
}

// sortEntries takes records whose first depth bytes are equal. level is that of the recursion.
func (r *sortRun) sortEntries(entries []sortEntry, depth, level int) {
	if len(entries) < minRadixCount || level > maxRadixLevel {
		slices.SortFunc(entries, func(first, second sortEntry) int {
			if first.digit < second.digit {
				return -1
			} else if first.digit > second.digit {
				return 1
			}
			return bytes.Compare(r.getRecord(first)[depth:], r.getRecord(second)[depth:])
		})
		return
	}
	differingBits := findDifferingBits(entries)
	for ; differingBits == 0; differingBits = findDifferingBits(entries) {
		if byte(entries[0].digit) <= digitBytes {
			return // The records are equal.
		}
		depth += digitBytes
		for index, entry := range entries {
			entries[index].digit = loadDigit(r.getRecord(entry)[depth:])
		}
	}
	shift := max(0, bits.Len64(differingBits)-8)
	var offsets [256]int32
	for _, entry := range entries {
		offsets[byte(entry.digit>>shift)]++
	}
	var start int32
	for bucket, count := range offsets {
		offsets[bucket], start = start, start+count
	}
	for _, entry := range entries {
		offset := &offsets[byte(entry.digit>>shift)]
		r.scratch[*offset] = entry
		*offset++
	}
	copy(entries, r.scratch)
	start = 0
	for _, end := range offsets {
		if end-start > 1 {
			r.sortEntries(entries[start:end], depth, level+1)
		}
		start = end
	}
}

func findDifferingBits(entries []sortEntry) (differingBits uint64) {
	for _, entry := range entries {
		differingBits |= entry.digit ^ entries[0].digit
	}
	return differingBits
}

// sortedOutput collects the lines of records that arrive in their order.
type sortedOutput struct {
	text []byte
	// lastIdentity is what the option -u compares of the last record, if hasRecord is set.
	lastIdentity []byte
	hasRecord    bool
}

func (s *sortedOutput) addRecord(order *sortOrder, keys, line []byte) {
	if order.isUnique {
		identity := line
		if order.isStable {
			identity = keys[:len(keys)-sequenceNumberBytes]
		}
		if s.hasRecord && bytes.Equal(identity, s.lastIdentity) {
			return
		}
		s.lastIdentity, s.hasRecord = append(s.lastIdentity[:0], identity...), true
	}
	s.text = append(append(s.text, line...), '\n')
}

// prefetchRecords lets the cache misses of several records overlap.
func (r *sortRun) prefetchRecords(entries []sortEntry) {
	var sum byte
	for _, entry := range entries {
		sum += r.records[entry.start] + r.records[entry.start+entry.size/2] + r.records[entry.start+entry.size]
	}
	r.prefetchedSum = sum
}

// appendLines returns the entries that remain when output has maxSize bytes.
func (r *sortRun) appendLines(output *sortedOutput, entries []sortEntry, maxSize int) []sortEntry {
	for ; len(entries) > 0 && len(output.text) < maxSize; entries = entries[1:] {
		if len(entries)%prefetchCount == 0 {
			r.prefetchRecords(entries[:prefetchCount])
		}
		keys, line := r.splitRecord(entries[0])
		output.addRecord(r.sortOrder, keys, line)
	}
	return entries
}

func compileSort(options optionValues, operands []string) Filter {
	order := parseSortOrder(options, operands)
	if order == nil {
		return nil
	}
	return func(call *Call) bool {
		lineCount := bytes.Count(call.Input, []byte{'\n'}) + 1
		if lineCount > maxSortedLineCount {
			return false
		}
		run := sortRun{sortOrder: order, entries: make([]sortEntry, 0, lineCount)}
		run.records = make([]byte, 0, len(call.Input)+4*lineCount)
		for rest := call.Input; len(rest) > 0; {
			var line []byte
			if line, rest = cutLine(rest); !run.addLine(line) || len(run.records) > 4*MaxOutputBytes {
				return false
			}
		}
		run.sortRecords()
		output := sortedOutput{text: call.Output}
		run.appendLines(&output, run.entries, MaxOutputBytes+1)
		call.Output = output.text
		return true
	}
}
