package inputcheck

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/compression"
)

func writeFile(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o644))
	return path
}

func openFile(t *testing.T, path string) *File {
	file, err := OpenFile(path)
	require.NoError(t, err)
	require.NotNil(t, file)
	t.Cleanup(file.Close)
	return file
}

func isDamageMet(t *testing.T, data []byte, ranges ...Range) bool {
	damage, _, err := openFile(t, writeFile(t, data)).FindDamage(context.Background(), ranges)
	require.NoError(t, err)
	return damage != nil
}

func flipBit(data []byte, offset int64) []byte {
	data = slices.Clone(data)
	data[offset] ^= 0x10
	return data
}

func TestOnlyDamageThatWasReadCounts(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gzip", "bgzip", "samtools")
	content := generateSAM(50000)
	for _, writer := range []string{"gzip -1", "bgzip -l1", cramWriter + "3.0"} {
		intact := compressWith(t, writer, content)
		size := int64(len(intact))
		require.Greater(t, size, int64(MaxSmallSize))
		start, middle, tail := Range{0, 65536}, Range{size / 2, size/2 + 100000}, Range{size - 28, size}
		require.False(t, isDamageMet(t, intact, start, middle, tail), writer)
		require.False(t, isDamageMet(t, intact, Range{0, size}), writer)

		truncated, isSeekable := intact[:size-100], compression.DetectFormat(intact).IsSeekable()
		require.False(t, isDamageMet(t, truncated), writer)
		require.False(t, isDamageMet(t, truncated, Range{0, size - 101}), writer)
		require.True(t, isDamageMet(t, truncated, Range{1000, size - 100}, Range{0, 1000}), writer)
		require.Equal(t, isSeekable, isDamageMet(t, truncated, start, Range{size - 128, size - 100}), writer)

		corrupt := flipBit(intact, size/2+50000)
		require.False(t, isDamageMet(t, corrupt, start), writer)
		require.True(t, isDamageMet(t, corrupt, Range{0, size}), writer)
		require.Equal(t, isSeekable, isDamageMet(t, corrupt, start, middle), writer)
		require.False(t, isDamageMet(t, corrupt, start, Range{size / 4, size/4 + 1000}), writer)
	}
}

func TestOverwrittenRangeIsDamageOfItsFirstBlock(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "bgzip")
	intact := compressWith(t, "bgzip -l1", generateSAM(50000))
	for _, value := range []byte{0, 0xff} {
		for start := 100000; start < 200000; start += 25000 {
			for _, end := range []int{start + 512<<10, len(intact)} {
				data := slices.Concat(intact[:start], bytes.Repeat([]byte{value}, end-start), intact[end:])
				require.True(t, isDamageMet(t, data, Range{0, int64(start)}), "%#x from %d to %d", value, start, end)
			}
		}
	}
}

func TestCorruptBzip2TableIsDamageAtTheStartOfItsBlock(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "bzip2")
	intact := compressWith(t, "bzip2", generateSAM(2000))
	for offset := int64(100); offset < 1000; offset += 50 {
		data := flipBit(intact, offset)
		damage, err := CheckSmall(data)
		require.NoError(t, err)
		// A wrong checksum shows only after libbz2, too, has read the whole block.
		if !damage.IsTruncation && !strings.Contains(damage.Reason, "checksum") {
			require.True(t, isDamageMet(t, data, Range{0, offset}), "byte %d: %v", offset, damage)
		}
	}
}

// The file expands to 1 TB, so a check of all of it would exceed the test's timeout.
func TestCheckStopsAfterWhatWasRead(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gzip", "bzip2")
	bomb := slices.Concat(compressWith(t, "bzip2 -1", generateSAM(20000)), bytes.Repeat(compressWith(t, "head -c 10M /dev/zero | bzip2", nil), 100000))
	require.False(t, isDamageMet(t, bomb, Range{0, 65536}))

	ctx, cancel := context.WithCancel(context.Background())
	file := openFile(t, writeFile(t, bomb))
	go cancel()
	_, err := file.CheckAll(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestRegionOfAnIntactFileNeedsNoWholeCheck(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "bgzip", "samtools")
	for writer, endSize := range map[string]int64{"bgzip": 28, cramWriter + "3.0": 38} {
		data := compressWith(t, writer, generateSAM(5000))
		size := int64(len(data))
		suspect, err := findSuspectRange(context.Background(), bytes.NewReader(data), []Range{{size - endSize, size}})
		require.NoError(t, err)
		require.Nil(t, suspect, writer)
	}
}

func TestResultIsSharedAndKept(t *testing.T) {
	t.Parallel()
	intact := bytes.Repeat(compressWith(t, "gzip", generateSAM(1000)), 50)
	for _, data := range [][]byte{intact, intact[:len(intact)-1]} {
		path, isDamaged := writeFile(t, data), len(data) < len(intact)
		if unix.Setxattr(path, "user.probe", nil, 0) != nil {
			t.Skip("the file system has no extended attributes")
		}
		require.NoError(t, os.Link(path, path+".link"))
		first, firstErr := OpenFile(path)
		second, secondErr := OpenFile(path + ".link")
		require.True(t, firstErr == nil && secondErr == nil)
		require.Same(t, first.scan, second.scan)
		var group sync.WaitGroup
		for _, file := range []*File{first, second} {
			group.Go(func() {
				defer file.Close()
				if damage, err := file.CheckAll(context.Background()); err != nil || (damage != nil) != isDamaged {
					t.Errorf("damage %v, error %v", damage, err)
				}
			})
		}
		group.Wait()

		later := openFile(t, path)
		require.NotSame(t, first.scan, later.scan)
		require.Equal(t, !isDamaged, later.IsKnownIntact())
	}
}

func TestStreamChecksEachPart(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gzip", "bgzip", "xz")
	text := generateSAM(100)
	gzip, bgzf, xz := compressWith(t, "gzip", text), compressWith(t, "bgzip", text), compressWith(t, "xz -0", text)
	for _, test := range []struct {
		parts        [][]byte
		unreadSize   int64
		expectedName string
	}{
		{parts: [][]byte{text, gzip, text, xz, {0, 1}, bgzf, gzip}},
		{parts: [][]byte{gzip[:1000], gzip[1000:]}},
		{parts: [][]byte{gzip[:1000], gzip[1000:2000], gzip[2000 : len(gzip)-4], gzip[len(gzip)-4:], xz[:600], xz[600:]}},
		{parts: [][]byte{gzip[:1000], gzip[1000:2000]}, expectedName: "a"},
		{parts: [][]byte{gzip[:1000], gzip[2000:]}, expectedName: "a"},
		{parts: [][]byte{gzip, bgzf[:len(bgzf)-28], {0, 1}}, expectedName: "b"},
		{parts: [][]byte{gzip, gzip[:1000]}, unreadSize: 1},
		{parts: [][]byte{gzip, gzip[:1000]}, expectedName: "b"},
		{parts: [][]byte{text, gzip[:5], text}, expectedName: "b"},
		{parts: [][]byte{bgzf[:len(bgzf)-28], bgzf}, unreadSize: 100, expectedName: "a"},
		{parts: [][]byte{gzip, xz, flipBit(xz, 1000), gzip}, expectedName: "c"},
	} {
		stream, size := NewStream(context.Background()), int64(0)
		for index, part := range test.parts {
			stream.StartJoinablePart(string(rune('a'+index)), int64(len(part)), func(_ context.Context, output io.Writer) error {
				_, err := output.Write(part)
				return err
			})
			for chunk := range slices.Chunk(part, 300) {
				_, _ = stream.Write(chunk)
			}
			size += int64(len(part))
		}
		damage, name, err := stream.FindDamage(context.Background(), size-test.unreadSize)
		stream.Close()
		require.NoError(t, err)
		require.Equal(t, test.expectedName, name, "%v", damage)
	}

	stream := NewStream(context.Background())
	defer stream.Close()
	stream.StartPart("unfinished", int64(len(gzip)))
	_, _ = stream.Write(gzip[:1000])
	damage, _, err := stream.FindDamage(context.Background(), 1000)
	require.NoError(t, err)
	require.Nil(t, damage)
}
