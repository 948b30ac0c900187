package client

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"iter"
	"runtime"
	"sync"
)

const (
	// lineBufferBytes is the size of the chunks that decodeLines reads, unless a line is longer.
	lineBufferBytes = 512 << 10
	// minLinesPerDecoder is the number of lines for which a goroutine pays.
	minLinesPerDecoder = 64
)

// decodeLines yields the JSON value of each line of source, and ends with an error, io.EOF at best. Decoding takes twice as long
// as a gateway needs to produce a line, so the lines that have arrived are decoded on all cores. It never waits for more of them.
func decodeLines[Value any](source io.Reader) iter.Seq2[*Value, error] {
	return func(yield func(*Value, error) bool) {
		reader := bufio.NewReaderSize(source, lineBufferBytes)
		for {
			lines, err := readAvailableLines(reader)
			values, decodeErrors := make([]Value, len(lines)), make([]error, len(lines))
			var decoders sync.WaitGroup
			for start, step := 0, max(len(lines)/runtime.GOMAXPROCS(0)+1, minLinesPerDecoder); start < len(lines); start += step {
				decoders.Go(func() {
					for index := start; index < min(start+step, len(lines)); index++ {
						decodeErrors[index] = json.Unmarshal(lines[index], &values[index])
					}
				})
			}
			decoders.Wait()
			for index := range values {
				if !yield(&values[index], decodeErrors[index]) || decodeErrors[index] != nil {
					return
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// readAvailableLines waits for one line, and adds the complete ones that are buffered. They are valid until the next read.
func readAvailableLines(reader *bufio.Reader) (lines [][]byte, err error) {
	first, err := reader.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	buffered = buffered[:bytes.LastIndexByte(buffered, '\n')+1]
	_, err = reader.Discard(len(buffered))
	lines = append(lines, first)
	for line := range bytes.Lines(buffered) {
		lines = append(lines, line)
	}
	return lines, err
}
