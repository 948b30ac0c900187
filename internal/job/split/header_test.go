package split

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCheckHeader(t *testing.T) {
	for content, hasHeader := range map[string]bool{
		"##fileformat=VCFv4.2\n": true, "\ufeff#chrom\tstart\n": true, "@SQ\tSN:1\n": true, "\n>chr1\nACGT\n": true,
		"name,city\r\nAda,London\r\n": true, "id depth\na 7\n": true, "s1\ts2\ngene\t1\t2\n": true, "gene;2026;p\na;1;0.5\nb;2;1e-3\n": true,
		"id,diagnosis\n1,\"asthma, mild\"\n": true, strings.Repeat("cell\t", headerSampleSize): true,
		"": false, "1\n2\n": false, "chr1\t5\t9\nchr1\t7\t12\n": false, "some words\nmore words\n": false, "{\"a\":1,\"b\":2}\n{\"a\":1,\"b\":2}\n": false,
		"read\t0\t*\nread\t0\t7\nread\t4\t*\n": false,
	} {
		err := CheckHeader(io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), "input")
		assert.Equal(t, hasHeader, err != nil, "%.80q: %v", content, err)
	}
}
