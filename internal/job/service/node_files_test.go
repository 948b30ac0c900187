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

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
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

func TestReuseFindsToolsThatAreNamedIndirectly(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	var barcodes strings.Builder
	for index := range 60_000 {
		fmt.Fprintln(&barcodes, index)
	}
	f.putObjects(map[string]string{"barcodes": barcodes.String(), "call.bash": "aligner\n"})
	installVersion := func(version string) (otherDirectory string) {
		f.installTool("bin/aligner", "#!/bin/sh\necho "+version)
		return filepath.Dir(f.installTool("envs/bin/variants", "#!/bin/sh\necho "+version))
	}
	environment := []string{"PATH=" + installVersion("old") + ":/usr/bin:/bin"}
	specs := map[string]api.JobSpec{}
	for _, command := range []string{"bash call.bash", "${ALIGNER:-aligner}", "variants", "echo unrelated"} {
		spec := f.newSpec(mapPhase(command))
		switch command {
		case "bash call.bash":
			spec.Assets = []api.Asset{{URL: f.getURL("barcodes")}, {URL: f.getURL("call.bash")}}
		case "variants":
			spec.Environment = environment
		}
		status, _ := f.runToEnd(spec, api.JobSucceeded)
		spec.Reuse = status.ID
		specs[command] = spec
	}
	installVersion("new")
	for command, spec := range specs {
		status, _ := f.runToEnd(spec, api.JobSucceeded)
		require.Equal(t, command == "echo unrelated", status.ReusedCount == 1, command)
	}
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

func TestToolThatIsReplacedDuringAJobFailsItsTasks(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	f.cluster.KillNode("west-storage-1")
	f.installTool("bin/aligner", "#!/bin/sh\necho version 1\n")
	id := f.submitJob(f.newSpec(mapPhase("if grep -q 001; then " + f.gateCommand + "; fi; aligner")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	f.installTool("bin/aligner", "#!/bin/sh\necho version 2\n")
	f.openGate()
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(t, api.ToolMismatch, results[1].Error.Code)
	retryID, err := f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{})
	require.NoError(t, err)
	f.waitForEnd(retryID, api.JobSucceeded)
	require.Equal(t, "version 2\nversion 2\n", f.readOutputs(retryID))
}

func TestToolThatShadowsASystemProgramDuringAJobFailsItsTasks(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.cluster.KillNode("west-storage-1")
	for command, expectedState := range map[string]api.JobState{"cksum": api.JobFailed, "/usr/bin/cksum": api.JobSucceeded, "wc": api.JobSucceeded} {
		id := f.submitJob(f.newSpec(mapPhase("echo started >&2; " + f.gateCommand + "; " + command)))
		f.waitForLog(id, "started")
		path := f.installTool("bin/cksum", "#!/bin/sh\necho new\n")
		f.openGate()
		if _, results := f.waitForEnd(id, expectedState); expectedState == api.JobFailed {
			require.Equal(t, api.ToolMismatch, results[0].Error.Code)
		}
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Remove(f.gatePath))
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

func TestKnownBugReuseMissesARenamedParentOfAToolDirectory(t *testing.T) {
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
	var violation error
	if output := f.runJob(spec); output == "v1" {
		violation = fmt.Errorf("the output %q of the replaced file was reused", output)
	}
	testenv.ExpectBug(t, "K14", violation)
}

func TestKnownBugJobMissesAProgramThatIsAddedToItsEnvironment(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(2)
	f.cluster.KillNode("west-storage-1")
	directory := filepath.Dir(f.installTool("envs/calls/bin/other", "#!/bin/sh\n"))
	f.installTool("bin/aligner", "echo 1\n")
	id := f.submitJob(f.newSpec(mapPhase("if grep -q 001; then " + f.gateCommand + "; fi; PATH=" + directory + ":$PATH bash aligner")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	f.installTool("envs/calls/bin/aligner", "echo 2\n")
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	var violation error
	if output := f.readOutputs(id); output == "1\n2\n" {
		violation = fmt.Errorf("the output %q comes from two programs", output)
	}
	testenv.ExpectBug(t, "K14", violation)
}

func TestJobNeverMixesTheVersionsOfANamedFile(t *testing.T) {
	t.Parallel()
	for _, restartsNode := range []bool{false, true} {
		f := newGatedFixture(t)
		f.putNumbers(2)
		f.cluster.KillNode("west-storage-1")
		path := f.installTool("genome.fa", "old\n")
		require.NoError(t, os.Chmod(path, 0o644))
		id := f.submitJob(f.newSpec(mapPhase("if grep -q 001; then " + f.gateCommand + "; fi; cat " + path)))
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
		require.NoError(t, os.WriteFile(path, []byte("new\n"), 0))
		if restartsNode { // Only the scheduler then knows the first version, as if another node had it.
			f.cluster.KillNode("east-storage-1")
			f.cluster.StartNode("east-storage-1")
		}
		f.openGate()
		_, results := f.waitForEnd(id, api.JobFailed)
		require.Equal(t, api.ToolMismatch, results[1].Error.Code)
		retryID, err := f.jobs.RetryJob(t.Context(), f.user, id, &api.RetryRequest{})
		require.NoError(t, err)
		f.waitForEnd(retryID, api.JobSucceeded)
		require.Equal(t, "new\nnew\n", f.readOutputs(retryID))
	}
}

// waitForLog waits until a running task has written text to its stderr.
func (f *fixture) waitForLog(id, text string) {
	f.waitUntil("a task logs "+text, func() bool {
		logs, err := f.jobs.GetLogs(f.Context(), f.user, id, "")
		return err == nil && slices.ContainsFunc(logs.Logs, func(log api.TaskLog) bool { return strings.Contains(string(log.Data), text) })
	})
}

func TestToolMismatchCoversSelectedDirectories(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.cluster.KillNode("west-storage-1")
	f.installTool("envs/variants/bin/activate", "PATH=${BASH_SOURCE%/*}:$PATH\n")
	f.installTool("bin/conda", "#!/bin/sh\n\"${0%/*}/../envs/$3/bin/$4\"\n")
	f.installTool("bin/by-file", "#!/bin/sh\nexec \"$(dirname \"$0\")/../envs/variants/bin/aligner\"\n")
	f.installTool("bin/by-path", "#!/bin/sh\nPATH=${0%/*}/../envs/variants/bin aligner\n")
	f.installTool("bin/by-variable", "#!/bin/sh\nB=$(dirname $0); E=$B/../envs/variants; $E/bin/aligner\n")
	directory := filepath.Join(filepath.Dir(f.gatePath), "envs/variants")
	for _, command := range []string{
		"PATH=%s/bin:$PATH; aligner", "B=%s/bin; $B/aligner", "E=%s; ${E}/bin/aligner", "E=%s; PATH=$E/bin:$PATH aligner", "cd %s/bin; ./aligner",
		"source %s/bin/activate; aligner", "conda run -n variants aligner", "for name in variants; do conda run -n $name aligner; done",
		"by-file", "by-path", "by-variable",
	} {
		f.installTool("envs/variants/bin/aligner", "#!/bin/sh\necho 1\n")
		require.NoError(t, os.RemoveAll(f.gatePath))
		id := f.submitJob(f.newSpec(mapPhase(strings.ReplaceAll(command, "%s", directory) + "; echo started >&2; " + f.gateCommand)))
		f.waitForLog(id, "started")
		f.installTool("envs/variants/bin/aligner", "#!/bin/sh\necho 2\n")
		f.openGate()
		_, results := f.waitForEnd(id, api.JobFailed)
		require.Equal(t, api.ToolMismatch, results[0].Error.Code, command)
	}
}

func TestToolMismatchCoversUnusualNames(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.cluster.KillNode("west-storage-1")
	for name, command := range map[string]string{
		"envs/calls/data.txt": "T=%s; cd $T/envs/calls; cat data.txt", "ref/Genome": "cd %s/ref; cat Genome", "ref/wc": "cat %s/ref/wc", "ref@2/data": "cat %s/ref@2/data",
	} {
		require.NoError(t, os.Chmod(f.installTool(name, "1"), 0o644))
		require.NoError(t, os.RemoveAll(f.gatePath))
		id := f.submitJob(f.newSpec(mapPhase(fmt.Sprintf(command, filepath.Dir(f.gatePath)) + "; echo started >&2; " + f.gateCommand)))
		f.waitForLog(id, "started")
		f.installTool(name, "2")
		f.openGate()
		_, results := f.waitForEnd(id, api.JobFailed)
		require.Equal(t, api.ToolMismatch, results[0].Error.Code, command)
	}
}

func TestKnownBugUnusedEnvironmentFailsAJob(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.installTool("envs/aligner/bin/aligner", "#!/bin/sh\necho 2\n")
	directory := filepath.Dir(f.installTool("envs/aligner-1/bin/aligner", "#!/bin/sh\necho 1\n"))
	id := f.submitJob(f.newSpec(mapPhase("PATH=" + directory + " aligner; echo started >&2; " + f.gateCommand)))
	f.waitForLog(id, "started")
	f.installTool("envs/aligner/bin/aligner", "#!/bin/sh\necho 3\n")
	f.openGate()
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(t, api.ToolMismatch, results[0].Error.Code)
	testenv.ExpectBug(t, "N273", fmt.Errorf("the task failed: %s", results[0].Error.Message))
}

func TestNoSandboxKeepsAReplacedToolDirectory(t *testing.T) {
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

	id := f.submitJob(f.newSpec(mapPhase("echo started >&2; until [ -e "+link+"/open ]; do sleep 0.1; done"), reducePhase("aligner", 1)))
	f.waitForLog(id, "started")
	selectVersion("v3")
	tools.installTool("v3/open", "")
	tools.installTool("v2/open", "")
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, "v3\n", f.readOutputs(id))
}

func TestToolThatIsReplacedDuringAReduceFailsIt(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	f.installTool("bin/aligner", "#!/bin/sh\necho version 1\n")
	f.cluster.KillNode("west-storage-1")
	// Only one of the two reducers gets the line.
	id := f.submitJob(f.newSpec(reducePhase("if grep -q 000; then "+f.gateCommand+"; fi; aligner", 2)))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.EndedReducerCount == 1 })
	f.installTool("bin/aligner", "#!/bin/sh\necho version 2\n")
	f.openGate()
	status, _ := f.waitForEnd(id, api.JobFailed)
	require.EqualValues(t, 1, status.FailedReducerCount)
}

// runOnBothSites starts a job whose first input runs in the east, and whose second runs in the west under the scheduler's successor.
// Each site has its own tool directory, whose file of this name holds the site's name after prefix.
func runOnBothSites(t *testing.T, name, prefix string) (f *fixture, id string) {
	directories := map[string]string{}
	for _, site := range []string{"east", "west"} {
		tools := gatedFixture{fixture: &fixture{T: t}, gatePath: createToolDirectory(t) + "/open"}
		tools.installTool("bin/aligner", "#!/bin/sh\ncat \"${0%/*}\"/../data\n")
		tools.installTool(name, prefix+site)
		directories[site] = filepath.Dir(tools.gatePath)
	}
	f = newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		config.TaskSlots, config.ToolDirectories = 2, []string{directories["east"]}
		if config.Site == "west" {
			config.ToolDirectories = []string{directories["west"]}
		}
	}}))
	f.putNumbers(2)
	f.cluster.KillNode("west-storage-1")
	id = f.submitJob(f.newSpec(mapPhase("if grep -q 001 && [ $(aligner) = east ]; then sleep 1000; fi; aligner")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	f.cluster.KillNode("east-gateway-1")
	f.cluster.KillNode("east-storage-1")
	f.cluster.StartNode("west-storage-1")
	f.useGateway("west")
	return f, id
}

func TestJobNeverMixesTheToolsOfTwoNodes(t *testing.T) {
	t.Parallel()
	f, id := runOnBothSites(t, "bin/aligner", "#!/bin/sh\necho ")
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(t, api.ToolMismatch, results[1].Error.Code)
}

func TestKnownBugJobMixesTheDataFilesOfTwoNodes(t *testing.T) {
	t.Parallel()
	f, id := runOnBothSites(t, "data", "")
	f.waitForEnd(id, api.JobSucceeded)
	var violation error
	if output := f.readOutputs(id); output == "eastwest" {
		violation = fmt.Errorf("the output %q comes from two versions of an installed file", output)
	}
	testenv.ExpectBug(t, "K14", violation)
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
