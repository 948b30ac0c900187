package client

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"iter"
	"runtime"
)

// lineBufferBytes bounds the chunks that decodeLines reads, unless a line is longer.
const lineBufferBytes = 64 << 10

// lineChunk holds the values of consecutive lines, and the error that follows them, once decoded is closed.
type lineChunk[Value any] struct {
	values  []Value
	err     error
	decoded chan struct{}
}

// decodeLines yields the JSON value of each line of source, and ends with an error, io.EOF at best. Decoding takes twice as long
// as a gateway needs to produce a line, so chunks are decoded on all cores. If the caller stops early, it must close source.
func decodeLines[Value any](source io.Reader) iter.Seq2[*Value, error] {
	return func(yield func(*Value, error) bool) {
		chunks, stopped := make(chan *lineChunk[Value], runtime.GOMAXPROCS(0)), make(chan struct{})
		defer close(stopped)
		go readChunks(bufio.NewReaderSize(source, lineBufferBytes), chunks, stopped)
		for chunk := range chunks {
			<-chunk.decoded
			for index := range chunk.values {
				if !yield(&chunk.values[index], nil) {
					return
				}
			}
			if chunk.err != nil {
				yield(nil, chunk.err)
				return
			}
		}
	}
}

func readChunks[Value any](reader *bufio.Reader, chunks chan<- *lineChunk[Value], stopped <-chan struct{}) {
	for err := error(nil); err == nil; {
		var text []byte
		text, err = readAvailableLines(reader)
		chunk := &lineChunk[Value]{err: err, decoded: make(chan struct{})}
		go chunk.decodeText(text)
		select {
		case chunks <- chunk:
		case <-stopped:
			return
		}
	}
}

func (c *lineChunk[Value]) decodeText(text []byte) {
	defer close(c.decoded)
	for line := range bytes.Lines(text) {
		var value Value
		if c.err = json.Unmarshal(line, &value); c.err != nil {
			return
		}
		c.values = append(c.values, value)
	}
}

// readAvailableLines waits for one complete line, and adds those that are buffered. With an error it returns none.
func readAvailableLines(reader *bufio.Reader) ([]byte, error) {
	text, err := reader.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	buffered, _ := reader.Peek(reader.Buffered()) // Neither call can fail within the buffered bytes.
	buffered = buffered[:bytes.LastIndexByte(buffered, '\n')+1]
	_, _ = reader.Discard(len(buffered))
	return append(text, buffered...), nil
}
