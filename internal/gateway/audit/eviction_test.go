package audit

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
)

// newFloodedLog returns a log in which alice has evicted her record of the key "deleted". Every tenth flush has a record of bob.
func newFloodedLog(t *testing.T) *Log {
	l := openLog(t, t.TempDir(), 32<<10)
	l.Append(&auditpb.Record{User: "alice", Operation: "DeleteObject", Bucket: "runs", Key: "deleted"}, false)
	require.NoError(t, checkRecordExists(t, l, "deleted"))
	for index := range 5000 {
		if index%1000 == 0 {
			l.Append(&auditpb.Record{User: "bob", Operation: "DeleteObject", Bucket: "runs", Key: fmt.Sprint("bob/", index)}, false)
		}
		record := newWrite(index)
		record.Operation = "DeleteObject"
		if l.Append(record, false); index%100 == 0 {
			require.NoError(t, l.flush())
		}
	}
	require.NoError(t, l.flush())
	require.NoError(t, l.evictRecords(t.Context()))
	return l
}

func TestUserEvictsNoRecordOfAUserWithFewer(t *testing.T) {
	l := newFloodedLog(t)
	require.Error(t, checkRecordExists(t, l, "deleted"))
	matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", Key: "bob/", IsPrefix: true, Limit: 10})
	require.NoError(t, err)
	require.Len(t, matches.Records, 5)
	require.Len(t, matches.Warnings, 1, "an evicted record of another user may have replaced these keys")
	require.Contains(t, matches.Warnings[0], "evicted")
}

func TestUserWhoOverflowsTheBufferDropsNoRecordOfAnother(t *testing.T) {
	require.NoError(t, checkRecordExists(t, newOverflowedLog(t), "reserved"))
}

func TestEvictionEndsWithEqualUsersAndDamagedFiles(t *testing.T) {
	const capacityBytes = 64 << 10
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "writes-0"+fileSuffix), make([]byte, capacityBytes), 0o600))
	l := openLog(t, directory, capacityBytes)
	for index := range 10_000 {
		record := newWrite(index)
		record.User = fmt.Sprintf("user-%02d", index%50)
		if l.Append(record, true); index%200 == 0 {
			require.NoError(t, l.flush())
		}
	}
	require.NoError(t, checkRecordExists(t, l, newWrite(9999).Key))
	require.NoError(t, l.evictRecords(t.Context()))
	require.Less(t, countDirectoryBytes(t, l), int64(capacityBytes*3/4))
}

// BenchmarkEviction is BenchmarkAppend in a full log. The users are equally likely.
func BenchmarkEviction(b *testing.B) {
	for _, userCount := range []int{1, 2, 500} {
		b.Run(fmt.Sprint(userCount, " users"), func(b *testing.B) {
			l, records := openLog(b, b.TempDir(), 16<<20), make([]*auditpb.Record, 2500)
			for index := range records {
				records[index] = newWrite(index)
				records[index].User = fmt.Sprint("user-", rand.IntN(userCount))
			}
			for index := 1; b.Loop(); index++ {
				if l.Append(records[index%len(records)], true); index%len(records) == 0 {
					require.NoError(b, l.flush())
					require.NoError(b, l.evictRecords(b.Context()))
				}
			}
		})
	}
}
