package service_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestSidecarWithAnEmptyNameFailsItsInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/.bai": "", ".bai": "", "in/a": "", "in/a.bai": ""})
	spec := f.newSpec(mapPhase("cat"))
	spec.Inputs, spec.Sidecars = []string{f.getURL("in/"), f.getURL(".bai")}, []string{".bai="}
	status, results := f.runToEnd(spec, api.JobFailed)
	require.EqualValues(t, 1, status.SucceededCount)
	for _, result := range []*api.TaskResult{results[0], results[len(results)-1]} {
		require.Contains(t, result.Error.Message, "file name would be empty")
	}
}

func TestSidecarsDoNotCountAsGlobs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	spec := f.newSpec(mapPhase("cat"))
	spec.Inputs, spec.Sidecars = nil, []string{".bai"}
	for index := range shard.MaxSelectorCount/2 + 1 {
		spec.Inputs = append(spec.Inputs, f.getURL(fmt.Sprintf("%d/*.bam", index)))
	}
	_, err := f.jobs.DryRunJob(t.Context(), f.user, &spec)
	require.ErrorContains(t, err, "matches no object", "the snapshot was pinned and searched")
}

// The other versions of the index have no siblings, like a client's, and times that are wrong by a minute.
func TestSiblingCheckDoesNotDependOnClocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	require.NoError(t, f.objects.SetVersioning(t.Context(), f.bucket, clusterpb.Versioning_VERSIONING_ENABLED))
	f.bucket = f.objects.Member.GetMap().GetBucketByID(f.bucket.Id)
	putIndex := func(offset time.Duration) {
		skewed := f.stagePair(fmt.Sprint(offset), true)
		batch := &metadata.FileBatch{
			Header: &metadatapb.FileBatch{
				JobId: skewed.record.Plan.Id, Epoch: skewed.record.Epoch, StagingBucketId: jobplan.SharedBucket.Id,
				StagingPrefix: publish.GetStageRoot(skewed.record.Plan, 0) + "files/",
			},
			FileCount: 1,
			GetFile: func(int) *metadatapb.StagedFile {
				return &metadatapb.StagedFile{Key: "bam.index", Id: skewed.result.Files[1].StagedId, ModifiedUnixMs: time.Now().Add(offset).UnixMilli()}
			},
		}
		_, err := f.objects.Metadata.ReserveFiles(t.Context(), metadatapb.NewBucketRef(f.bucket), batch)
		require.NoError(t, err)
		_, err = f.objects.Metadata.LinkFiles(t.Context(), metadatapb.NewBucketRef(f.bucket), batch)
		require.NoError(t, err)
	}
	putIndex(time.Minute)
	require.NoError(t, f.stagePair("new", true).reserveFiles().linkFiles())
	spec := f.newSpec(mapPhase("true"))
	spec.Inputs, spec.Sidecars = []string{f.getURL("bam")}, []string{".index"}
	_, err := f.objects.DeleteVersion(t.Context(), f.bucket, &metadatapb.DeleteObject{Key: "bam.index", VersionId: f.getObject("bam.index").VersionId})
	require.NoError(t, err)
	_, results := f.runToEnd(spec, api.JobFailed)
	require.Equal(t, api.InputUnavailable, results[0].Error.Code)
	putIndex(-time.Minute)
	f.runToEnd(spec, api.JobSucceeded)
}

func TestIndexOfAnotherVersionFailsItsInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"published/a.dat": "old"})
	index := f.newPublishingSpec(mapPhase(`cd "$MOBULA_OUTPUT_DIR"; touch a.dat.bai b.dat b.dat.bai b.dat.md5`))
	index.Inputs = []string{f.getURL("published/a.dat")}
	f.runToEnd(index, api.JobSucceeded)
	spec := f.newSpec(mapPhase("true"))
	spec.Inputs, spec.Sidecars = []string{f.getURL("published/*.dat")}, []string{".bai"}
	sheet := f.newTableSpec("bam\n@published/a.dat\n@published/b.dat\n", mapPhase("true"))
	sheet.Sidecars = spec.Sidecars
	f.runToEnd(spec, api.JobSucceeded)
	f.putObjects(map[string]string{"published/a.dat": "new", "published/b.dat": "new"})
	for _, reader := range []api.JobSpec{spec, sheet} {
		_, results := f.runToEnd(reader, api.JobFailed)
		require.Equal(t, []api.TaskErrorCode{api.InputUnavailable, api.InputUnavailable}, listResultCodes(results))
	}
	f.putObjects(map[string]string{"published/a.dat.bai": "", "published/b.dat.bai": ""})
	f.runToEnd(spec, api.JobSucceeded)
	spec.Inputs, spec.Sidecars = []string{f.getURL("published/b.dat")}, []string{".md5"}
	f.runToEnd(spec, api.JobSucceeded)
}

func TestIndexOfAnotherVersionIsRefusedWhereverItMeetsItsData(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"published/a.dat": "old", "published/a.txt": "", "other": ""})
	index := f.newPublishingSpec(mapPhase(`touch "$MOBULA_OUTPUT_DIR/a.dat.bai"`))
	index.Inputs = []string{f.getURL("published/a.dat")}
	f.runToEnd(index, api.JobSucceeded)
	withAssets, reducing, withSidecars := f.newSpec(mapPhase("true")), f.newSpec(reduceFilesPhase("true")), f.newSpec(mapPhase("true"))
	withAssets.Inputs, withAssets.Assets = []string{f.getURL("other")}, []api.Asset{{URL: f.getURL("published/")}}
	reducing.Inputs = []string{f.getURL("published/")}
	withSidecars.Inputs, withSidecars.Sidecars = []string{f.getURL("published/a.txt")}, []string{".txt=.dat", ".txt=.dat.bai"}
	// The rows of a page share the records of a cell.
	prefixSheet := f.newTableSpec("n,ref\n1,@published/\n2,@published/\n", mapPhase("true $n $ref"))
	sidecarSheet := f.newTableSpec("n,bam\n1,@published/a.dat\n2,@published/a.dat\n", mapPhase("true $n $bam"))
	sidecarSheet.Sidecars = []string{".bai"}
	readers := []api.JobSpec{reducing, withSidecars, prefixSheet, sidecarSheet}
	for _, reader := range append(readers, withAssets) {
		f.runToEnd(reader, api.JobSucceeded)
	}
	f.putObjects(map[string]string{"published/a.dat": "new"})
	const message = "made the index a.dat.bai for another version"
	for _, reader := range readers {
		_, results := f.runToEnd(reader, api.JobFailed)
		if reader.Tasks == "" {
			results = results[len(results)-1:]
		}
		for _, result := range results {
			require.NotNil(t, result.Error)
			require.Contains(t, result.Error.Message, message)
		}
	}
	_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: withAssets})
	require.ErrorContains(t, err, message)
}

func TestUploadedIndexOfOtherDataFailsItsTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	long := strings.Repeat("ACGT\n", 300_000)
	f.putObjects(map[string]string{"in/a.fa": ">a\n" + long, "in/a.fa.fai": "a\t1200000\t3\t4\t5\n", "other": ""})
	mapping, reducing, sheet := f.newSpec(mapPhase("true")), f.newSpec(reduceFilesPhase("true")), f.newSpec(mapPhase("true $fasta $index"))
	mapping.Inputs, mapping.Sidecars = []string{f.getURL("in/a.fa")}, []string{".fai"}
	sheet.Inputs, sheet.Tasks = nil, "fasta,index\n"+f.getURL("in/a.fa")+","+f.getURL("in/a.fa.fai")+"\n"
	withAssets := f.newSpec(mapPhase("true"))
	withAssets.Inputs, withAssets.Assets = []string{f.getURL("other")}, []api.Asset{{URL: f.getURL("in/")}}
	for _, spec := range []api.JobSpec{mapping, reducing, sheet, withAssets} {
		f.runToEnd(spec, api.JobSucceeded)
	}
	f.putObjects(map[string]string{"in/a.fa": ">a\n" + long + "AC\n"})
	for _, spec := range []api.JobSpec{mapping, reducing, sheet} {
		_, results := f.runToEnd(spec, api.JobFailed)
		require.Contains(t, results[len(results)-1].Error.Message, "was made for other bytes")
		spec.AllowDamagedInputs = true
		f.runToEnd(spec, api.JobSucceeded)
	}
	_, err := f.jobs.DryRunJob(t.Context(), f.user, &withAssets)
	require.ErrorContains(t, err, "was made for other bytes")
}

func TestKnownBugUploadedIndexWithTheSameOffsetsOutlastsItsData(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a.fa": ">a\nACGT\n", "in/a.fa.fai": "a\t4\t3\t4\t5\n"})
	f.putObjects(map[string]string{"in/a.fa": ">a\nACGT\n>b\nACGT\n"})
	spec := f.newSpec(mapPhase("true"))
	spec.Inputs, spec.Sidecars = []string{f.getURL("in/a.fa")}, []string{".fai"}
	status := f.waitForStatus(f.submitJob(spec), func(status *api.JobStatus) bool { return status.State.IsFinal() })
	testenv.ExpectBugIf(t, "N349", status.State == api.JobSucceeded, "a task has read appended data with the old index")
}
