package split

import (
	"bytes"
	"compress/gzip"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTruncationIsRefused(t *testing.T) {
	text := []byte(strings.Repeat("ACGT\n", 200))
	var named bytes.Buffer
	writer := gzip.NewWriter(&named)
	writer.Name, writer.Comment, writer.Extra = "lane1.fq", "comment", []byte("extra")
	_, _ = writer.Write(text)
	require.NoError(t, writer.Close())
	member, bgzf := named.Bytes(), compressBlocks(rand.New(rand.NewPCG(1, 0)), text)
	for index, parts := range [][2][]byte{{nil, member}, {member, member}, {nil, bgzf}, {member, bgzf}, {bgzf, bgzf}} {
		for size := 1; size < len(parts[1]); size++ {
			_, _, err := listPieces(slices.Concat(parts[0], parts[1][:size]), 300, 1+int64(size%2))
			require.ErrorIs(t, err, ErrMalformed, "file %d, cut after %d bytes of its last part", index, size)
		}
	}
}

func TestOnlyZerosMayFollowTheLastMember(t *testing.T) {
	text := []byte(strings.Repeat("ACGT\n", 200))
	for _, file := range [][]byte{compressMember(text, nil), compressBlocks(rand.New(rand.NewPCG(1, 0)), text)} {
		for _, size := range []int{1, 512, 2 * bufferSize} {
			padded := slices.Concat(file, make([]byte, size))
			pieces, _, err := listPieces(padded, 300, 1)
			require.NoError(t, err)
			require.Equal(t, string(text), strings.Join(pieces, ""))
			_, _, err = listPieces(slices.Concat(padded, file), 300, 1)
			require.ErrorIs(t, err, ErrMalformed)
		}
	}
}
