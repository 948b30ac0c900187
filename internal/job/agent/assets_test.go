package agent

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestResultWaitsForALaterVerificationOfItsAssets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Agent{config: Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context()}
		a.jobs, a.sandboxes, a.allocator.usedByUser = map[string]*jobState{}, &sandboxPool{}, map[uint64]Resources{}
		j := a.addJob(&jobpb.Plan{Assets: []*metadatapb.NamedKey{{}}})
		entry := &assetEntry{file: a.newSpool(), users: []*jobState{j}, checksum: checksum.Compute([]byte("GATTACA"))}
		require.NoError(t, entry.file.moveToDisk())
		file := entry.file.getFile("motif")
		require.NoError(t, os.WriteFile(file.Path, []byte("GATTACA"), 0))
		j.assetFiles, j.assetEntries = []sandbox.File{file}, []*assetEntry{entry}
		startAttempt := func() *attempt { return &attempt{job: j, ctx: j.ctx, charge: a.allocator.acquire(j)} }
		ended := make(chan error, 2)
		holdResult := func(held *attempt) { a.holdResult(held, func(err error) { ended <- err }) }
		holdResult(startAttempt())
		require.NoError(t, <-ended)

		// The first result waits without its slot, while another task runs.
		synctest.Wait()
		j.verifier.pauseEnd = time.Now().Add(time.Hour)
		first, second := startAttempt(), startAttempt()
		require.NoError(t, os.WriteFile(file.Path, []byte("CATTACA"), 0))
		holdResult(first)
		synctest.Wait()
		require.Empty(t, ended)
		require.Equal(t, 1, j.runningCount)

		// The last task ends the pause.
		start := time.Now()
		holdResult(second)
		require.Error(t, <-ended)
		require.Error(t, <-ended)
		require.Zero(t, time.Since(start))
		synctest.Wait()
		require.Nil(t, entry.file)
	})
}
