package audit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugMovedAuditDirectoryGoesUnreported(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	l := openLog(t, directory, DefaultCapacityBytes)
	l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "earlier"}, false)
	require.NoError(t, checkRecordExists(t, l, "earlier"))
	require.NoError(t, os.Rename(directory, directory+".archived"))
	l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "later"}, false)
	matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", IsPrefix: true, Limit: 10})
	testenv.ExpectBugIf(t, "N848", err == nil && len(matches.Records) < 2 && len(matches.Warnings) == 0,
		"the lookup returned %d of 2 records and no warning", len(matches.GetRecords()))
}
