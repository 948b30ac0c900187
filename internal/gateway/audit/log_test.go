package audit

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
)

func openLog(t testing.TB, directory string, capacityBytes int64) *Log {
	l, err := Open(directory, capacityBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	return l
}

func newWrite(index int) *auditpb.Record {
	return &auditpb.Record{
		UnixMs: 1_800_000_000_000 + int64(index), User: "alice", Operation: "PutObject", Bucket: "runs", Key: fmt.Sprintf("lane/sample-%08d.vcf", index),
		Status: 200, RequestId: fmt.Sprintf("%016x", rand.Uint64()), Address: "10.0.0.9:41234",
	}
}

func countDirectoryBytes(t testing.TB, l *Log) (size int64) {
	files, err := l.listFiles(&l.writes)
	require.NoError(t, err)
	for _, file := range files {
		size += file.Size()
	}
	return size
}

func TestWritesAreBoundedAndDisplaceNoDeletion(t *testing.T) {
	const capacityBytes, writeCount = 64 << 10, 5000
	l := openLog(t, t.TempDir(), capacityBytes)
	l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "deleted"}, false)
	for index := range writeCount {
		if l.Append(newWrite(index), true); index%100 == 0 {
			require.NoError(t, l.flush())
		}
	}
	require.NoError(t, l.evictRecords(t.Context()))
	matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", Key: "deleted", Limit: 10})
	require.NoError(t, err)
	require.Len(t, matches.Records, 1)
	require.Less(t, countDirectoryBytes(t, l), int64(capacityBytes*3/4))

	matches, err = l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", Key: "lane/", IsPrefix: true, Limit: 300})
	require.NoError(t, err)
	require.True(t, matches.IsTruncated)
	require.Len(t, matches.Records, 300)
	for offset, record := range matches.Records {
		require.Equal(t, newWrite(writeCount-300+offset).Key, record.Key)
	}
}

func TestRecordsSurviveAnUnwritableDirectoryAndATornFrame(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	l := openLog(t, directory, DefaultCapacityBytes)
	l.Append(newWrite(0), true)
	require.Error(t, l.flush())
	require.NoError(t, os.Remove(directory))
	require.NoError(t, l.flush())
	l.Append(newWrite(1), true)
	require.NoError(t, l.flush())
	require.NoError(t, os.Truncate(l.writes.file.Name(), l.writes.fileBytes-20))

	restarted := openLog(t, directory, DefaultCapacityBytes)
	restarted.Append(newWrite(2), true)
	matches, err := restarted.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", IsPrefix: true, Limit: 10})
	require.NoError(t, err)
	require.Empty(t, matches.Warnings)
	require.Len(t, matches.Records, 2)
	require.Equal(t, []string{newWrite(0).Key, newWrite(2).Key}, []string{matches.Records[0].Key, matches.Records[1].Key})
}

// BenchmarkAppend includes the compression and the write of each 2,500 records, as at 10,000 writes a second.
func BenchmarkAppend(b *testing.B) {
	l := openLog(b, b.TempDir(), DefaultCapacityBytes)
	records := make([]*auditpb.Record, 2500)
	for index := range records {
		records[index] = newWrite(index)
	}
	for index := 1; b.Loop(); index++ {
		if l.Append(records[index%len(records)], true); index%len(records) == 0 {
			require.NoError(b, l.flush())
		}
	}
	b.ReportMetric(float64(countDirectoryBytes(b, l))/float64(b.N), "disk-B/op")
}

// A pipe accepts the frame and refuses the sync.
func TestEveryFlushIsSynced(t *testing.T) {
	l := openLog(t, t.TempDir(), DefaultCapacityBytes)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	for _, name := range []string{l.changes.name, l.writes.name} {
		require.ErrorIs(t, l.writeFrame(&stream{name: name, file: writer}, []byte("records")), syscall.EINVAL, name)
	}
}

func TestLookupReportsLostRecordsAfterARestart(t *testing.T) {
	for cause, newLog := range map[string]func(*testing.T) *Log{"dropped": newOverflowedLog, "evicted": newFloodedLog} {
		t.Run(cause, func(t *testing.T) {
			original := newLog(t)
			require.NoError(t, original.Close())
			l := openLog(t, original.directory, DefaultCapacityBytes)
			findWarnings := func(sinceUnixMs int64) []string {
				matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", Key: "deleted", SinceUnixMs: sinceUnixMs, Limit: 1})
				require.NoError(t, err)
				return matches.Warnings
			}
			laterUnixMs := time.Now().Add(time.Hour).UnixMilli()
			require.Len(t, findWarnings(1), 1)
			require.Contains(t, findWarnings(1)[0], cause)
			require.Equal(t, cause == "dropped", len(findWarnings(0)) > 0, "a lookup without a start covers the retained records")
			require.Empty(t, findWarnings(time.Now().UnixMilli()+1))
			for range 2 {
				l.Append(&auditpb.Record{UnixMs: laterUnixMs, Bucket: "runs", Key: "deleted"}, false)
			}
			require.Empty(t, findWarnings(1), "the newest matches follow the loss")
		})
	}
}
