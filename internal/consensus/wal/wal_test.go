package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/format"
)

const (
	testDirectory    = "/log"
	testSegmentBytes = 32 << 10
)

type bytesPayload []byte

func (p bytesPayload) SizeVT() int { return len(p) }

func (p bytesPayload) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, p), nil }

// buildPayload returns up to three blocks that depend only on number.
func buildPayload(number int) bytesPayload {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(number)), bytes.Repeat([]byte{byte(number + 1)}, number*2711%12000)...)
}

func openLog(t *testing.T, fs vfs.FS) (log *Log, numbers []int, damage []string) {
	t.Helper()
	require.NoError(t, durable.CreateDirectory(fs, testDirectory))
	log, damage, err := Open(fs, testDirectory, testSegmentBytes, func(payload []byte) error {
		number := int(binary.LittleEndian.Uint32(payload))
		require.True(t, bytes.Equal(buildPayload(number), payload), "payload %d", number)
		numbers = append(numbers, number)
		return nil
	})
	require.NoError(t, err)
	return log, numbers, damage
}

func appendPayload(t *testing.T, log *Log, number int) uint64 {
	t.Helper()
	segment, err := log.Append(buildPayload(number))
	require.NoError(t, err)
	return segment
}

func TestCrashAtEachOperation(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	// The frames from firstRetained up to, but not including, appendedCount must survive.
	firstRetained, appendedCount, crashCount := 0, 0, 0
	checkCrash := func(unsyncedPercent int) {
		crashCount++
		clone := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random})
		log, numbers, damage := openLog(t, clone)
		require.Empty(t, damage, "a torn write is not damage")
		for i := range numbers {
			require.Equal(t, numbers[0]+i, numbers[i])
		}
		if appendedCount > 0 {
			require.LessOrEqual(t, numbers[0], firstRetained)
			require.Contains(t, []int{appendedCount - 1, appendedCount}, numbers[len(numbers)-1])
		}
		appendPayload(t, log, 1000)
		_, reopened, damage := openLog(t, clone.CrashClone(vfs.CrashCloneCfg{}))
		require.Empty(t, damage)
		require.Equal(t, append(numbers, 1000), reopened)
	}
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, unsyncedPercent := range []int{0, 50, 100} {
				checkCrash(unsyncedPercent)
			}
		}
		return nil
	}))
	log, _, _ := openLog(t, fs)
	var segments []uint64
	for number := range 80 {
		segments = append(segments, appendPayload(t, log, number))
		appendedCount++
		if number%20 == 19 {
			firstRetained = number - 3
			require.NoError(t, log.Truncate(segments[firstRetained]))
			require.NotEmpty(t, log.spares)
		}
		if number == 50 {
			require.NoError(t, log.Close())
			log, _, _ = openLog(t, fs)
		}
	}
	_, numbers, _ := openLog(t, disk)
	require.Less(t, len(numbers), 15, "truncated frames are gone")
	t.Logf("%d crashes", crashCount)
}

func TestDamageIsReportedAndSkipped(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, _, _ := openLog(t, disk)
	var numbers []int
	frameEnds := map[uint64]int{}
	for number := range 16 {
		appendPayload(t, log, number)
		frameEnds[log.header.number] = log.offset
		numbers = append(numbers, number)
	}
	require.Greater(t, len(log.segments), 2)
	lastFrameOffset := log.offset - computeFrameBytes(len(buildPayload(15)))
	for _, segment := range log.segments {
		path := log.getPath(segment, segmentSuffix)
		for offset := 0; offset < frameEnds[segment]; offset += 1 + offset/20 {
			clone := disk.CrashClone(vfs.CrashCloneCfg{})
			data, err := clone.UnsafeGetFileDataBuffer(path)
			require.NoError(t, err)
			data[offset] ^= 1 << (offset % 8)
			_, replayed, damage := openLog(t, clone)
			isLastFrame := segment == log.header.number && offset >= lastFrameOffset
			require.Equal(t, isLastFrame, len(damage) == 0, "%s offset %d", path, offset)
			require.True(t, slices.IsSorted(replayed))
			if offset >= segmentHeaderBytes {
				require.Len(t, replayed, len(numbers)-1, "only the damaged frame is lost")
			}
		}
	}
	require.NoError(t, disk.Remove(log.getPath(log.segments[1], segmentSuffix)))
	_, _, damage := openLog(t, disk)
	require.Len(t, damage, 1)
}

func newLogWithUnreadableSegment(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	log, _, _ := openLog(t, disk)
	for number := range 10 {
		appendPayload(t, log, number)
	}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead && operation.Path == log.getPath(1, segmentSuffix) {
			return syscall.EIO
		}
		return nil
	}))
}

// A file with a damaged inode can be neither opened, renamed nor removed.
func TestDamagedInodesPreventNeitherOpenNorTruncate(t *testing.T) {
	for _, code := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN} {
		disk := vfs.NewMem()
		log, _, _ := openLog(t, disk)
		for number := 0; log.header.number < 4; number++ {
			appendPayload(t, log, number)
		}
		require.NoError(t, log.Truncate(2))
		damagedPaths := []string{log.getPath(1, spareSuffix), log.getPath(2, segmentSuffix)}
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slices.Contains(damagedPaths, operation.Path) {
				return code
			}
			return nil
		}))
		for range 2 {
			log, numbers, damage := openLog(t, failing)
			require.NotEmpty(t, numbers)
			require.Contains(t, damage[0], code.Error())
			require.NoError(t, log.Truncate(4))
			require.Equal(t, []uint64{4}, log.segments)
		}
	}
}

func TestUnreadableSegmentIsDamage(t *testing.T) {
	failing := newLogWithUnreadableSegment(t)
	_, _, err := Reopen(failing, testDirectory, testSegmentBytes, func([]byte) error { return nil })
	require.ErrorIs(t, err, syscall.EIO)
	log, numbers, damage := openLog(t, failing)
	require.NotEmpty(t, damage)
	require.NotContains(t, numbers, 0)
	require.Contains(t, numbers, 9)
	require.NoError(t, log.Truncate(2))
	require.Empty(t, log.spares, "an unreadable file must not receive new frames")
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	disk := vfs.NewCrashableMem()
	isFailing, syncCount := false, 0
	log, _, _ := openLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			if syncCount++; isFailing {
				return errorfs.ErrInjected
			}
		}
		return nil
	})))
	appendPayload(t, log, 0)
	isFailing = true
	_, err := log.Append(buildPayload(1))
	require.ErrorIs(t, err, errorfs.ErrInjected)
	isFailing = false
	_, err = log.Append(buildPayload(2))
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.Equal(t, 2, syncCount)

	// A restart without a power loss reads the unsynced frame, and so must make it durable.
	_, numbers, _ := openLog(t, disk)
	require.Equal(t, []int{0, 1}, numbers)
	_, numbers, _ = openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []int{0, 1}, numbers)
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	log, _, _ := openLog(t, disk)
	data, err := disk.UnsafeGetFileDataBuffer(log.getPath(1, segmentSuffix))
	require.NoError(t, err)
	data[4] = format.Current + 1
	binary.LittleEndian.PutUint32(data[segmentHeaderBytes-4:], crc32.Checksum(data[:segmentHeaderBytes-4], castagnoli))
	_, _, err = Open(disk, testDirectory, testSegmentBytes, nil)
	require.ErrorContains(t, err, fmt.Sprint("format version ", format.Current+1))
}
