package split

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func compressMember(data, extra []byte) []byte {
	var member bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&member, gzip.HuffmanOnly)
	writer.Extra = extra
	_, _ = writer.Write(data)
	writer.Close()
	return member.Bytes()
}

// compressBlocks returns BGZF with blocks of random sizes, some of them empty.
func compressBlocks(random *rand.Rand, text []byte) (file []byte) {
	for isLast := false; !isLast; {
		size := min(len(text), random.IntN(300))
		block := compressMember(text[:size], []byte("BC\x02\x00\x00\x00"))
		binary.LittleEndian.PutUint16(block[16:], uint16(len(block)-1))
		file, text, isLast = append(file, block...), text[size:], len(text) == 0
	}
	return file
}

func listPieces(data []byte, size int64, format Format) (pieces []string, isSeekable bool, err error) {
	file := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
	layout, err := ReadLayout(file, format)
	if err != nil {
		return nil, false, err
	}
	chunks, cutter, err := layout.Divide(file, size)
	for hasMore := cutter != nil; hasMore && err == nil; {
		var piece strings.Builder
		hasMore, err = cutter.CopyNext(&piece)
		pieces = append(pieces, piece.String())
	}
	var state State
	for index := 0; index < len(chunks) && err == nil; index++ {
		var content, output bytes.Buffer
		var kept io.Reader
		piece := Piece{Chunk: chunks[index], StartState: state, IsFirst: index == 0}
		if layout.NeedsSummaries() {
			summary, err := layout.SummarizeChunk(&content, file, piece.Chunk)
			if err != nil {
				return nil, false, err
			}
			if piece.EndState = layout.ApplySummary(state, summary); index%2 == 0 {
				kept = &content
			}
		}
		err = layout.CopyPiece(&output, file, piece, kept)
		pieces, state = append(pieces, output.String()), piece.EndState
	}
	return pieces, cutter == nil, err
}

func TestPiecesHoldWholeRecords(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		var text []byte
		maxLineSize := 1 + random.IntN(1<<random.IntN(10))
		for range random.IntN(60) {
			text = append(append(text, bytes.Repeat([]byte("a"), random.IntN(maxLineSize))...), '\n')
		}
		text = append(text, "end"[:random.IntN(2)*3]...)
		size, recordLineCount := 20+random.Int64N(400), 1+random.Int64N(5)
		bgzf := compressBlocks(random, text)
		for format, file := range map[string][]byte{
			"text": text, "bgzf": bgzf, "gzip": compressMember(text, nil), "mixed": append(bgzf[:len(bgzf):len(bgzf)], compressMember(nil, nil)...),
		} {
			description := fmt.Sprintf("seed %d, %s", seed, format)
			pieces, isSeekable, err := listPieces(file, size, Format{RecordLineCount: recordLineCount})
			require.NoError(t, err, description)
			require.Equal(t, format == "text" || format == "bgzf", isSeekable, description)
			require.Equal(t, string(text), strings.Join(pieces, ""), description)
			remainingSize := len(text)
			for _, piece := range pieces {
				require.LessOrEqual(t, len(piece), int(size)+300+int(recordLineCount)*(maxLineSize+3), description)
				if remainingSize -= len(piece); remainingSize > 0 && piece != "" {
					require.Zero(t, int64(strings.Count(piece, "\n"))%recordLineCount, description)
					require.True(t, strings.HasSuffix(piece, "\n"), description)
				}
			}
		}
	}
}

func TestMalformedFilesAreRefused(t *testing.T) {
	text := []byte(strings.Repeat("ACGT\n", 2000))
	bgzf, plain := compressBlocks(rand.New(rand.NewPCG(1, 0)), text), compressMember(text, nil)
	files := [][]byte{[]byte("BAM\x01\x00"), compressMember([]byte("BAM\x01\x00"), nil), plain[:1], plain[:2], plain[:len(plain)-1], bgzf[:len(bgzf)-40], []byte("BZh91AY&SY and no NUL")}
	// Each of these bytes is in a block's data, its checksum or its size.
	blockSize := int(binary.LittleEndian.Uint16(bgzf[16:])) + 1
	for _, offset := range []int{blockSize - 12, blockSize - 6, blockSize - 4, len(bgzf) - 6} {
		damaged := bytes.Clone(bgzf)
		damaged[offset] ^= 0x10
		files = append(files, damaged)
	}
	for index, file := range files {
		for _, recordLineCount := range []int64{1, 4} {
			_, _, err := listPieces(file, 1000, Format{RecordLineCount: recordLineCount})
			require.ErrorIs(t, err, ErrMalformed, index)
		}
	}
}
