package audit

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
)

func TestLookupReportsRemovedFiles(t *testing.T) {
	for name, remove := range map[string]func(directory string) error{
		"moved":   func(directory string) error { return os.Rename(directory, directory+".archived") },
		"deleted": os.RemoveAll,
		"oldest file deleted": func(directory string) error {
			paths, err := filepath.Glob(filepath.Join(directory, "changes-*"))
			return errors.Join(err, os.Remove(paths[0]))
		},
	} {
		for state, isRestarted := range map[string]bool{"open": false, "closed": true} {
			t.Run(name+", "+state, func(t *testing.T) {
				directory := filepath.Join(t.TempDir(), "audit")
				l := openLog(t, directory, DefaultCapacityBytes)
				restart := func() {
					require.NoError(t, l.Close())
					l = openLog(t, directory, DefaultCapacityBytes)
				}
				l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "earlier"}, false)
				require.NoError(t, checkRecordExists(t, l, "earlier"))
				if isRestarted {
					restart()
				}
				require.NoError(t, remove(directory))
				l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "later"}, false)
				require.NoError(t, l.flush())
				for range 2 {
					matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", IsPrefix: true, Limit: 10})
					require.NoError(t, err)
					require.Len(t, matches.Records, 1)
					require.Len(t, matches.Warnings, 1)
					require.Contains(t, matches.Warnings[0], "moved or deleted")
					restart()
				}
				matches, err := l.FindRecords(t.Context(), &auditpb.Query{SinceUnixMs: time.Now().UnixMilli() + 1, Limit: 10})
				require.NoError(t, err)
				require.Empty(t, matches.Warnings)
			})
		}
	}
}

func TestLookupReportsAnEarlierCopyOfTheOpenFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	l := openLog(t, directory, DefaultCapacityBytes)
	l.Append(newWrite(0), true)
	require.NoError(t, l.flush())
	require.NoError(t, errors.Join(os.CopyFS(directory+".copy", os.DirFS(directory)), os.RemoveAll(directory), os.Rename(directory+".copy", directory)))
	l.Append(newWrite(1), true)
	matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", IsPrefix: true, Limit: 10})
	require.NoError(t, err)
	require.Len(t, matches.Records, 2)
	require.Len(t, matches.Warnings, 1)
}

// The removed file is not open, and a new process knows nothing of it. So only the step under test can notice the removal.
func TestEachStepNoticesTheRemovalOfAnOldFile(t *testing.T) {
	for _, step := range []string{"lookup", "stop", "new file"} {
		t.Run(step, func(t *testing.T) {
			directory := t.TempDir()
			l := openLog(t, directory, DefaultCapacityBytes)
			l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "earlier"}, false)
			require.NoError(t, l.Close())
			paths, err := filepath.Glob(filepath.Join(directory, "changes-*"))
			require.NoError(t, err)
			l = openLog(t, directory, DefaultCapacityBytes)
			require.NoError(t, os.Remove(paths[0]))
			switch step {
			case "stop":
				require.NoError(t, l.Close())
				l = openLog(t, directory, DefaultCapacityBytes)
			case "new file":
				l.Append(&auditpb.Record{Operation: "DeleteObject", Bucket: "runs", Key: "later"}, false)
				require.NoError(t, l.flush())
				l = openLog(t, directory, DefaultCapacityBytes) // As after a crash.
			}
			matches, err := l.FindRecords(t.Context(), &auditpb.Query{Bucket: "runs", IsPrefix: true, Limit: 10})
			require.NoError(t, err)
			require.Len(t, matches.Warnings, 1)
			require.Contains(t, matches.Warnings[0], "moved or deleted")
		})
	}
}
