package inputcheck

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/testenv"
)

// runScript returns the stdout of a bash script, and whether it exited with 0 and printed no message.
func runScript(t testing.TB, script string, stdin []byte) (stdout []byte, isClean bool) {
	command := exec.Command("bash", "-o", "pipefail", "-c", script)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr, command.Dir = bytes.NewReader(stdin), &stderr, t.TempDir()
	stdout, err := command.Output()
	return stdout, err == nil && stderr.Len() == 0
}

func compressWith(t testing.TB, script string, content []byte) []byte {
	data, isClean := runScript(t, script, content)
	require.True(t, isClean, script)
	return data
}

// generateSAM returns unmapped reads, which compress to about 35 bytes each.
func generateSAM(readCount int) []byte {
	random, text := rand.New(rand.NewPCG(1, 2)), []byte("@HD\tVN:1.6\n")
	for index := range readCount {
		bases := make([]byte, 100)
		for position := range bases {
			bases[position] = "ACGT"[random.IntN(4)]
		}
		text = fmt.Appendf(text, "r%d\t4\t*\t0\t0\t*\t*\t0\t0\t%s\t*\n", index, bases)
	}
	return text
}

func findDamage(t testing.TB, data []byte) *Damage {
	damage, err := Check(context.Background(), bytes.NewReader(data))
	require.NoError(t, err)
	return damage
}

const cramWriter = "samtools view --no-PG -O cram,seqs_per_slice=500,version="

// dictionaryWriter yields a frame that the check cannot decode.
const dictionaryWriter = "seq 9000 | split -l 50 - s; zstd -q --train s* -o d --maxdict 2000 2>/dev/null; zstd -c -D d"

var toolCases = []struct {
	format         compression.Format
	writer, reader string
}{
	{compression.Gzip, "gzip", "gzip -dc"},
	{compression.Gzip, "cat >f; head -c 9000 f | gzip -1; gzip </dev/null; tail -c +9001 f >rest; pigz -c rest", "gzip -dc"},
	{compression.BGZF, "bgzip", "cat >f.gz; gzip -t f.gz && bgzip -dc f.gz"},
	{compression.BGZF, "samtools view --no-PG -b", "cat >f; gzip -t <f && samtools view f"},
	{compression.CRAM, cramWriter + "3.0", "cat >f; samtools view f"},
	{compression.CRAM, cramWriter + "3.1 2>/dev/null", "cat >f; samtools view f"},
	{compression.Bzip2, "bzip2 -1", "bzip2 -dc"},
	{compression.Bzip2, "cat >f; head -c 9000 f | bzip2; bzip2 </dev/null; tail -c +9001 f | bzip2", "bzip2 -dc"},
	{compression.XZ, "xz -0", "xz -dc"},
	{compression.XZ, "cat >f; head -c 9000 f | xz -0 -C sha256; head -c 8 /dev/zero; tail -c +9001 f | xz -0 -C crc32 --block-size 50000", "xz -dc"},
	{compression.Zstd, "zstd", "zstd -dc --long=31"},
	{compression.Zstd, "cat >f; head -c 9000 f | pzstd -q; tail -c +9001 f >rest; zstd -c rest", "zstd -dc --long=31"},
}

var variantCount = flag.Int("variants", 24, "the damaged variants of each file in TestCheckAgreesWithTheTools")

func TestCheckAgreesWithTheTools(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gzip", "pigz", "bgzip", "samtools", "bzip2", "xz", "zstd", "pzstd")
	content := generateSAM(2000)
	for index, test := range toolCases {
		t.Run(fmt.Sprint(test.format, index), func(t *testing.T) {
			t.Parallel()
			intact, random := compressWith(t, test.writer, content), rand.New(rand.NewPCG(uint64(index), 1))
			require.Equal(t, test.format, compression.DetectFormat(intact))
			require.Nil(t, findDamage(t, intact))
			expected := compressWith(t, test.reader, intact)
			for variantIndex := range *variantCount {
				// Headers and trailers have most of the special cases.
				offset := []int{random.IntN(len(intact)), random.IntN(64), len(intact) - 1 - random.IntN(64)}[variantIndex%3]
				variant, isTruncated := slices.Clone(intact), variantIndex%2 == 0
				if variant[offset] ^= 1 << random.IntN(8); isTruncated {
					variant = variant[:offset]
				}
				if compression.DetectFormat(variant) == "" {
					continue
				}
				damage := findDamage(t, variant)
				output, isAccepted := runScript(t, test.reader, variant)
				label := fmt.Sprintf("offset %d of %d, truncated %t: %v", offset, len(intact), isTruncated, damage)
				isInHeader := offset < 64 || test.format == compression.BGZF && offset >= len(intact)-28
				switch {
				case damage == nil:
					// A tool may refuse a field that has no checksum and no effect on the content, or a dictionary's ID.
					require.True(t, isAccepted && bytes.HasPrefix(expected, output) || !isTruncated && isInHeader, label)
				case isTruncated:
					require.Equal(t, int64(offset), damage.Offset, label)
				case test.format != compression.CRAM && test.format != compression.BGZF: // htslib skips some checksums.
					require.False(t, isAccepted, label)
				}
			}
		})
	}
}

func TestEveryTruncationIsFound(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gzip", "bgzip", "samtools", "bzip2", "xz", "zstd")
	for _, writer := range []string{"gzip", "bgzip", cramWriter + "2.1", cramWriter + "3.0", "bzip2 -1", "xz -0", "zstd", "xz --arm64 --lzma2=preset=0", dictionaryWriter} {
		single := compressWith(t, writer, generateSAM(3))
		double := slices.Concat(single, single)
		for size := len("BZh91AY&SY"); size <= len(double); size++ {
			damage, err := CheckSmall(double[:size])
			require.NoError(t, err)
			require.Equal(t, size%len(single) != 0, damage != nil, "%s, %d of %d bytes: %v", writer, size, len(double), damage)
		}
	}
}

func TestUnusualIntactFilesPass(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gzip", "pigz", "bgzip", "samtools", "bzip2", "xz", "zstd")
	for _, writer := range []string{
		"gzip; head -c 1000 /dev/zero", "gzip; head -c 1 /dev/zero", "bgzip; head -c 512 /dev/zero", "bzip2; head -c 100 /dev/zero",
		"bzip2; head -c 1 /dev/zero", "bzip2; head -c 2 /dev/zero", "bzip2 </dev/null; head -c 1 /dev/zero", "head -n 7 | bzip2; head -c 1 /dev/zero",
		cramWriter + "2.1 -o a; samtools view -H a >header; samtools reheader header a",
		"pigz --comment $(printf %02000d 1)", "bgzip -l0 | bgzip -l0", "bgzip; echo a | gzip; echo b | bgzip", "gzip </dev/null", "bgzip </dev/null",
		"xz --x86 --lzma2", "xz --delta --lzma2", "xz --arm64 --lzma2", "xz -9", "xz -C none", "xz </dev/null", "bzip2 </dev/null",
		"zstd --long=30", "zstd --no-check", "zstd </dev/null", `zstd; printf '\x5e\x2a\x4d\x18\x02\x00\x00\x00ab'`,
		"split -l 5 - s; zstd -q --train s* -o d --maxdict 2000 2>/dev/null; zstd -c -D d saa",
		cramWriter + "2.1", cramWriter + "3.1,archive 2>/dev/null", cramWriter + "3.0 -o a; samtools cat a a", cramWriter + "3.0 -H",
		`printf 'BZh9 is text\n'`, `printf 'CRAM is text\n'`, `printf '\x50\x2a\x4d\x18\x00\x00\x00\x00\x04\x22\x4d\x18'`, `printf '\x1f'`, ":",
	} {
		require.Nil(t, findDamage(t, compressWith(t, "cat >input; { "+writer+"; } <input", generateSAM(200))), writer)
	}
}

func TestKnownBugZstdPatchCountsAsDamaged(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "zstd")
	var violation error
	patch := compressWith(t, "cat >old; sed 1d old >new; zstd -q -c --patch-from old new 2>/dev/null", generateSAM(100))
	if damage := findDamage(t, patch); damage != nil {
		violation = errors.New("an intact patch " + damage.String())
	}
	testenv.ExpectBug(t, "N391", violation)
}

func TestOtherDataAfterTheEndIsDamage(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gzip", "bgzip", "bzip2", "xz", "zstd")
	for _, writer := range []string{"gzip", "bgzip", "bzip2", "xz -0", "zstd"} {
		intact := compressWith(t, writer, generateSAM(3))
		for _, suffix := range []string{"x", "x\x00\x00", "more than a header of text", strings.Repeat("\x00", 20) + "x"} {
			require.NotNil(t, findDamage(t, slices.Concat(intact, []byte(suffix))), "%s %q", writer, suffix)
		}
	}
}

func TestErrorOfTheSourceIsNoDamage(t *testing.T) {
	t.Parallel()
	data := compressWith(t, "gzip", generateSAM(100))
	for _, cause := range []error{errors.New("disk failure"), io.ErrUnexpectedEOF} {
		damage, err := Check(context.Background(), io.MultiReader(bytes.NewReader(data[:1000]), iotest.ErrReader(cause)))
		require.ErrorIs(t, err, cause)
		require.Nil(t, damage)
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_, err := Check(ctx, bytes.NewReader(data))
	require.ErrorIs(t, err, context.Canceled)
}

func TestSmallCheckLeavesCostlyFiles(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "xz", "zstd")
	for _, writer := range []string{"head -c 40M /dev/zero | zstd", "seq 9 | zstd --long=27", "seq 9 | xz -9"} {
		data := compressWith(t, writer, nil)
		_, err := CheckSmall(data)
		require.ErrorIs(t, err, ErrTooCostly, writer)
		for _, size := range []int{len(data), len(data) - 1} {
			file := NewFile(data[:size])
			damage, err := file.CheckAll(context.Background())
			file.Close()
			require.NoError(t, err)
			require.Equal(t, size < len(data), damage != nil, writer)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	content := generateSAM(200000)
	for _, writer := range []string{"gzip", "bgzip", cramWriter + "3.0", "bzip2", "xz -1", "zstd"} {
		data := compressWith(b, writer, content)
		b.Run(string(compression.DetectFormat(data)), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				require.Nil(b, findDamage(b, data))
			}
		})
	}
}

func requirePrograms(t testing.TB, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			testenv.SkipUnlessRequired(t, "%s is not installed", name)
		}
	}
}
