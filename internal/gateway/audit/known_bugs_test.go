package audit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/testenv"
)

// checkRecordExists returns an error if the log has no record of key in the bucket "runs".
func checkRecordExists(t *testing.T, l *Log, key string) error {
	matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", Key: key, Limit: 1})
	require.NoError(t, err)
	if len(matches.Records) == 0 {
		return fmt.Errorf("the log has no record of key %q", key)
	}
	return nil
}

// newOverflowedLog returns a log that has dropped the record of the key "deleted".
func newOverflowedLog(t *testing.T) *Log {
	l := openLog(t, t.TempDir(), DefaultCapacityBytes)
	record := &auditpb.Record{Operation: "DeleteObject", Bucket: "other", Key: strings.Repeat("k", 1024)}
	l.fileMutex.Lock() // A flush holds it while the disk stalls.
	for range maxBufferBytes / len(record.Key) {
		l.Append(record, false)
	}
	l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "deleted"}, false)
	l.Append(&auditpb.Record{User: "bob", Operation: "DeleteObject", Bucket: "runs", Key: "reserved"}, false)
	l.fileMutex.Unlock()
	return l
}

func TestKnownBugFullAuditBufferDropsRecords(t *testing.T) {
	testenv.ExpectBug(t, "K37", checkRecordExists(t, newOverflowedLog(t), "deleted"))
}
