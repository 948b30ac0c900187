package service_test

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugFileDamagedBeforeItsCommandEndsIsPublished(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.cordonWest()
	id := f.submitJob(f.newPublishingSpec(mapPhase(`printf GATTACA >"$MOBULA_OUTPUT_DIR/motif"; echo started >&2; ` + f.gateCommand)))
	f.waitForLog(id, "started")
	f.damageNodeFiles("motif")
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	content := f.readObject(f.getURL("published/motif"))
	testenv.ExpectBugIf(t, "N329", content != "GATTACA", "the job has published %q", content)
}

func TestKnownBugFileDamagedBeforeInitEndsGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.cordonWest()
	spec := f.newSpec(mapPhase("cat index/motif"))
	spec.Init = "mkdir index; printf GATTACA >index/motif; " + f.gateCommand
	id := f.submitJob(spec)
	f.waitUntil("init has written its file", func() (isWritten bool) {
		_ = filepath.Walk(f.cluster.GetConfig("east-storage-1").DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			isWritten = isWritten || err == nil && info.Name() == "motif" && info.Size() > 0
			return nil
		})
		return isWritten
	})
	f.damageNodeFiles("motif")
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	output := f.readOutputs(id)
	testenv.ExpectBugIf(t, "N328", output != "GATTACA", "the job has succeeded with %q", output)
}

func TestKnownBugClientReadsANewFileAndItsOldIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	require.NoError(t, f.stagePair("old", true).reserveFiles().linkFiles())
	pair := f.stagePair("new", true).reserveFiles()
	index := f.readObject(f.getURL("bam.index"))
	require.NoError(t, pair.linkFiles())
	data := f.readObject(f.getURL("bam"))
	testenv.ExpectBugIf(t, "K18", data != index, "two requests have read the %s file and the %s index", data, index)
}

func TestKnownBugJobReadsMismatchedFilesThatVersion3Published(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	require.NoError(t, f.objects.SetVersioning(t.Context(), f.bucket, clusterpb.Versioning_VERSIONING_ENABLED))
	f.bucket = f.objects.Member.GetMap().GetBucketByID(f.bucket.Id)
	for _, content := range []string{"old", "new"} {
		pair := f.stagePair(content, true)
		pair.result.FormatVersion = format.Version3
		require.NoError(t, pair.startSuccessor().linkFiles())
	}
	f.requirePair("new")
	_, err := f.objects.DeleteVersion(t.Context(), f.bucket, &metadatapb.DeleteObject{Key: "bam.index", VersionId: f.getObject("bam.index").VersionId})
	require.NoError(t, err)
	spec := f.newSpec(mapPhase("cat /input/*"))
	spec.Inputs, spec.Sidecars = []string{f.getURL("bam")}, []string{".index"}
	output := f.runJob(spec)
	testenv.ExpectBugIf(t, "N540", output == "newold", "a task has read the new file with the old index")
}

func TestKnownBugReservedKeyRefusesWritesWithoutAScheduler(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	pair := f.stagePair("job", false).reserveFiles()
	err := f.tryPut(3*time.Second, "bam", nil)
	testenv.ExpectBug(t, "E21", err)
	require.True(t, rpc.IsTransient(err), "error: %v", err)
	require.NoError(t, pair.startSuccessor().linkFiles())
	require.NoError(t, f.tryPut(waitTimeout, "bam", nil))
}
