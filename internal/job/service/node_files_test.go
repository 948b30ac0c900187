package service_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func (f gatedFixture) installTool(name, content string) (path string) {
	path = filepath.Join(filepath.Dir(f.gatePath), name)
	require.NoError(f, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f, os.WriteFile(path+".new", []byte(content), 0o755))
	require.NoError(f, os.Rename(path+".new", path))
	return path
}

func TestReuseNeverMixesProgramVersions(t *testing.T) {
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.installTool("bin/caller", "#!/bin/sh\necho version 1\n")
	f.installTool("bin/wrapper", "#!/bin/sh\nexec caller\n")
	f.putObjects(map[string]string{"script": "#!/bin/sh\nwrapper\n"})
	spec := f.newSpec(mapPhase("./script"))
	spec.Assets = []api.Asset{{URL: f.getURL("script")}}
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.EqualValues(t, 1, status.ReusedCount)
	f.installTool("bin/caller", "#!/bin/sh\necho version 2\n")
	require.Equal(t, "version 2\n", f.runJob(spec))
}

func TestReuseCoversARelativeToolDirectory(t *testing.T) {
	t.Parallel()
	root := createToolDirectory(t)
	workingDirectory, err := syscall.Getwd() // os.Getwd may return a path with symbolic links.
	require.NoError(t, err)
	relativePath, err := filepath.Rel(workingDirectory, root)
	require.NoError(t, err)
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.ToolDirectories = []string{relativePath} }}))
	f.putNumbers(1)
	tools := gatedFixture{fixture: f, gatePath: root + "/open"}
	spec := f.newSpec(mapPhase("cat " + tools.installTool("genome.fa", "old")))
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	tools.installTool("genome.fa", "new")
	require.Equal(t, "new", f.runJob(spec))
}

// The file that changes is on one node only, and no command names it.
func TestReuseOnTheHostTakesNothingAfterAnyChange(t *testing.T) {
	t.Parallel()
	directory := createToolDirectory(t)
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		if config.Site == "west" {
			config.ToolDirectories = []string{directory}
		}
	}}))
	path := gatedFixture{fixture: f, gatePath: directory + "/open"}.installTool("lib/__pycache__/module", "1")
	f.putNumbers(8)
	spec := f.newSpec(mapPhase("cat"))
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.EqualValues(t, 8, status.ReusedCount)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("2"), 0))
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	spec.Reuse = status.ID
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.Zero(t, status.ReusedCount)
}

func TestTaskThatIsNotReusedMayRepeatItsFiles(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.installTool("bin/aligner", "#!/bin/sh\necho 1\n")
	spec := f.newSpec(mapPhase(`aligner >"$MOBULA_OUTPUT_DIR/a.bam"`))
	spec.Publish = f.getURL("bam/")
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	_, err := f.objects.SetVersionTags(t.Context(), f.bucket, &metadatapb.SetTags{Key: "bam/a.bam", Tags: []*metadatapb.Pair{{Name: "qc", Value: "passed"}}})
	require.NoError(t, err)
	f.installTool("README", "")
	f.runToEnd(spec, api.JobSucceeded)
	stored, err := f.objects.GetObject(t.Context(), f.bucket, "bam/a.bam")
	require.NoError(t, err)
	require.Len(t, stored.Attributes.Tags, 1)
	f.installTool("bin/aligner", "#!/bin/sh\necho 2\n")
	_, results := f.runToEnd(spec, api.JobFailed)
	require.Contains(t, results[0].Error.Message, "the input was not reused")
}

func TestReuseNoticesChangedDataFiles(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	library := f.installTool("lib/version", "1")
	f.installTool("bin/reader", "#!/bin/sh\ncat \"${0%/*}\"/../l?b/*\n")
	for _, command := range []string{"cat " + filepath.Dir(library) + "/*", "reader", "env -C" + filepath.Dir(library) + " cat version"} {
		f.installTool("lib/version", "1")
		spec := f.newSpec(mapPhase(command))
		status, _ := f.runToEnd(spec, api.JobSucceeded)
		spec.Reuse = status.ID
		f.installTool("lib/version", "2")
		require.Equal(t, "2", f.runJob(spec), command)
	}
}

func TestReuseNoticesASwitchedLinkAboveAToolDirectory(t *testing.T) {
	t.Parallel()
	root := createToolDirectory(t)
	tools := gatedFixture{fixture: &fixture{T: t}, gatePath: root + "/open"}
	for link, version := range map[string]string{"stable": "v1", "next": "v2"} {
		tools.installTool(version+"/bio/data", version)
		require.NoError(t, os.Symlink(version, root+"/"+link))
	}
	require.NoError(t, os.Symlink("stable", root+"/current"))
	directory := root + "/current/bio"
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.ToolDirectories = []string{directory} }}))
	f.putNumbers(1)
	spec := f.newSpec(mapPhase("cat " + directory + "/*"))
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	require.NoError(t, os.Rename(root+"/next", root+"/stable"))
	require.Equal(t, "v2", f.runJob(spec))
}

func TestReuseNoticesARenamedParentOfAToolDirectory(t *testing.T) {
	t.Parallel()
	root := createToolDirectory(t)
	tools := gatedFixture{fixture: &fixture{T: t}, gatePath: root + "/open"}
	tools.installTool("next/bio/data", "v2")
	directory := filepath.Dir(tools.installTool("current/bio/data", "v1"))
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.ToolDirectories = []string{directory} }}))
	f.putNumbers(1)
	spec := f.newSpec(mapPhase("cat " + directory + "/*"))
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	require.NoError(t, os.Rename(root+"/current", root+"/previous"))
	require.NoError(t, os.Rename(root+"/next", root+"/current"))
	spec.Reuse = status.ID
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.Equal(t, "v2", f.readOutputs(status.ID))
	spec.Reuse = f.submitJob(spec)
	f.waitForEnd(spec.Reuse, api.JobSucceeded)
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.EqualValues(t, 1, status.ReusedCount)
}

// waitForLog waits until a running task has written text to its stderr.
func (f *fixture) waitForLog(id, text string) {
	f.waitUntil("a task logs "+text, func() bool {
		logs, err := f.jobs.GetLogs(f.Context(), f.user, id, "", false)
		return err == nil && slices.ContainsFunc(logs.Logs, func(log api.TaskLog) bool { return strings.Contains(string(log.Data), text) })
	})
}

func TestNoSpareSandboxKeepsAReplacedToolDirectory(t *testing.T) {
	t.Parallel()
	root := createToolDirectory(t)
	tools, link := gatedFixture{fixture: &fixture{T: t}, gatePath: root + "/open"}, root+"/current"
	selectVersion := func(version string) {
		tools.installTool(version+"/bin/aligner", "#!/bin/sh\necho "+version)
		require.NoError(t, os.Symlink(version, link+".new"))
		require.NoError(t, os.Rename(link+".new", link))
	}
	selectVersion("v1")
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.ToolDirectories = []string{link} }}))
	f.putNumbers(1)
	f.cluster.KillNode("west-storage-1")
	selectVersion("v2")
	require.Equal(t, "v2\n", f.runJob(f.newSpec(mapPhase("aligner"))))
}

func TestDamagedCachedAssetIsFetchedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(8)
	f.putObjects(map[string]string{"motif": "GATTACA"})
	spec := f.newSpec(mapPhase("cat motif"))
	spec.Assets = []api.Asset{{URL: f.getURL("motif")}}
	expected := f.runJob(spec)
	f.damageCachedAssets()
	require.Equal(t, expected, f.runJob(spec))
}

func TestAssetThatIsDamagedDuringATaskGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putObjects(map[string]string{"motif": "GATTACA", "in/a": "1"})
	spec := f.newSpec(mapPhase("echo started >&2; " + f.gateCommand + "; cat motif"))
	spec.Assets = []api.Asset{{URL: f.getURL("motif")}}
	id := f.submitJob(spec)
	f.waitForLog(id, "started")
	f.damageCachedAssets()
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, "GATTACA", f.readOutputs(id))
}

func (f *fixture) damageCachedAssets() { f.damageNodeFiles("spool-") }

func TestReduceFilesRefusesALongBaseName(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/" + strings.Repeat("a", 256): "1"})
	_, results := f.runToEnd(f.newSpec(reduceFilesPhase(`cat "$MOBULA_INPUT_DIR"/*`)), api.JobFailed)
	require.Contains(t, results[1].Error.Message, "255 bytes")
}

func TestKnownBugDirectoryOfInitCannotBeRenamed(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("perl"); err != nil {
		testenv.SkipUnlessRequired(t, "perl is not installed")
	}
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	spec := f.newSpec(mapPhase(`perl -e 'rename "a", "c" or print $!'; mv b d; cat d/file`))
	spec.Init = "mkdir a b; echo 1 >b/file"
	output, hasMoved := strings.CutSuffix(f.runJob(spec), "1\n")
	require.True(t, hasMoved)
	var violation error
	if output != "" {
		violation = fmt.Errorf("rename(2) failed: %s", output)
	}
	testenv.ExpectBug(t, "N120", violation)
}

// Only the west node has the directory.
func TestReuseOnTheHostNeedsTheAnswerOfEachNode(t *testing.T) {
	t.Parallel()
	directory := createToolDirectory(t)
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 2, Configure: func(config *node.Config) {
		if config.Name == "west-storage-1" {
			config.ToolDirectories = []string{directory}
		}
	}}))
	f.putNumbers(1)
	spec := f.newSpec(mapPhase("cat"))
	countReused := func() int64 {
		status, _ := f.runToEnd(spec, api.JobSucceeded)
		spec.Reuse = status.ID
		return status.ReusedCount
	}
	countReused()
	f.cordonWest()
	require.EqualValues(t, 1, countReused())
	require.NoError(t, os.WriteFile(directory+"/tool", nil, 0o600))
	require.Zero(t, countReused())
	f.cluster.KillNode("west-storage-1")
	require.Zero(t, countReused())
}

// The first job's gateway is an hour ahead of the nodes.
func TestReuseOnTheHostComparesEachNodesOwnClock(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	spec := f.newSpec(mapPhase("cat " + f.installTool("version", "old")))
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	f.updateRecord(status.ID, func(record *jobpb.Record) { record.SubmittedUnixMs += time.Hour.Milliseconds() })
	f.installTool("version", "new")
	spec.Reuse = status.ID
	require.Equal(t, "new", f.runJob(spec))
}
