package agent

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugAssetDamageBetweenVerificationsIsMissed(t *testing.T) {
	a := &Agent{config: Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	entry := &assetEntry{file: a.newSpool(), checksum: checksum.Compute([]byte("GATTACA"))}
	require.NoError(t, entry.file.moveToDisk())
	file := entry.file.getFile("motif")
	require.NoError(t, os.WriteFile(file.Path, []byte("GATTACA"), 0))
	j := &jobState{ctx: context.Background(), assetFiles: []sandbox.File{file}, assetEntries: []*assetEntry{entry}}
	require.NoError(t, a.verifyAssets(j, time.Now()))
	require.NotNil(t, entry.file)

	require.NoError(t, os.WriteFile(file.Path, []byte("CATTACA"), 0))
	var violation error
	if a.verifyAssets(j, j.assetsTrustedUntil) == nil && entry.file != nil {
		violation = errors.New("a task that ended after the damage counts")
	}
	require.NoError(t, a.verifyAssets(j, j.assetsTrustedUntil.Add(time.Nanosecond)))
	require.Nil(t, entry.file)
	testenv.ExpectBug(t, "N266", violation)
}
