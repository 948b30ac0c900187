package rpc

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

type compressibleText struct{ errorText }

func (compressibleText) IsCompressible() bool { return true }

func TestOnlyLargeRepetitiveMessagesOfMarkedTypesAreCompressed(t *testing.T) {
	random := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	repeat := func(size int) errorText { return errorText(strings.Repeat("a", size)) }
	queue := new(Transport).newSendQueue()
	var expected []string
	for index, test := range []struct {
		text                   errorText
		isMarked, isCompressed bool
	}{
		{repeat(minCompressibleSize - 1), true, false},
		{repeat(minCompressibleSize), true, true},
		{repeat(minCompressibleSize), false, false},
		{repeat(maxCompressibleSize), true, true},
		{repeat(maxCompressibleSize + 1), true, false},
		{errorText(random), true, false},
		{errorText(random) + repeat(100_000), true, true},
	} {
		var payload encodable = test.text
		if test.isMarked {
			payload = compressibleText{test.text}
		}
		byteCount := queue.byteCount
		require.NoError(t, queue.enqueueFrame(frameHeader{kind: oneWayFrame, callID: uint64(index)}, payload))
		require.Equal(t, test.isCompressed, queue.byteCount-byteCount < len(test.text), "message %d", index)
		expected = append(expected, string(test.text))
	}
	var frames bytes.Buffer
	for _, buffer := range queue.buffers {
		frames.Write(buffer.frames)
	}
	reader := frameReader{source: &frames}
	for index, text := range expected {
		header, payload, err := reader.readFrame()
		require.NoError(t, err)
		require.Equal(t, frameHeader{kind: oneWayFrame, callID: uint64(index)}, header)
		require.True(t, text == string(payload), "message %d", index)
	}
}

func TestInvalidCompressedFrameIsRefused(t *testing.T) {
	for expected, block := range map[string][]byte{"exceeds the limit": s2.Encode(nil, make([]byte, maxCompressibleSize+1)), "corrupt": {9, 1, 2}} {
		header := make([]byte, frameHeaderSize)
		binary.LittleEndian.PutUint32(header, uint32(len(block))|compressedBit)
		_, _, err := (&frameReader{source: bytes.NewReader(append(header, block...))}).readFrame()
		require.ErrorContains(t, err, expected)
	}
}
