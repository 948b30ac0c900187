package service_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

const (
	writeGroupFile = `: >"$MOBULA_OUTPUT_DIR/$MOBULA_GROUP"`
	writeLineFiles = `for name in $(uniq); do : >"$MOBULA_OUTPUT_DIR/$name"; done`
)

func TestRetryKeepsAReducersFileOfAFailedInput(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putObjects(map[string]string{"in/a": "a\n", "in/b": "b\n"})
	f.openGate()
	// The cancellation deletes the stored outputs, so the retry runs both maps again. That of b then fails.
	command := `read name; [ $name = a ] || [ -e ` + f.gatePath + ` ] || exit 1; for i in {1..1000}; do echo $name; done`
	spec := f.newPublishingSpec(mapPhase(command), reducePhase(writeLineFiles, 1), reducePhase("sleep 1000", 1))
	spec.AllowPartial = true
	isInLastPhase := func(status *api.JobStatus) bool { return status.CurrentPhase == 2 }
	id := f.submitJob(spec)
	f.waitForStatus(id, isInLastPhase)
	require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
	f.waitForEnd(id, api.JobCancelled)
	f.waitUntil("the intermediate outputs are deleted", func() bool { return !f.hasIntermediates(id) })
	require.NoError(t, os.Remove(f.gatePath))
	require.EqualValues(t, 1, f.waitForStatus(f.retryJob(id, api.Limits{}), isInLastPhase).FailedCount)
	require.Equal(t, "a b", f.listPublishedNames())
}

// runFirstJob returns a copy of spec that reuses its successful run.
func (f *fixture) runFirstJob(spec api.JobSpec) api.JobSpec {
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	return spec
}

func (f *fixture) newGroupSpec() api.JobSpec {
	f.putObjects(map[string]string{"in/a1": "a1\n", "in/a2": "a2\n", "in/b1": "b1\n"})
	spec := f.newPublishingSpec(mapPhase("cat"), api.Phase{Type: api.Reduce, Command: writeGroupFile, GroupByKey: "in/(.)"})
	spec.Overwrite = true
	return spec
}

func (f *fixture) deleteKey(key string) {
	require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, key, nil))
}

func TestReuseNamesExactlyTheStaleFiles(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for name, runCase := range map[string]func(*fixture){
		"another grouping": func(f *fixture) {
			spec := f.runFirstJob(f.newGroupSpec())
			firstID := spec.Reuse
			spec.Phases[1].GroupByKey = "in/(..)"
			spec.Reuse = f.requireStaleFiles(spec, "a", "b")
			f.removeToTombstone(firstID)
			f.requireStaleFiles(spec, "a", "b")
		},
		"fewer reducers": func(f *fixture) {
			spec := f.newGroupSpec()
			spec.Phases[1] = reducePhase(`mktemp "$MOBULA_OUTPUT_DIR/XXXXXXXX"`, 3)
			spec = f.runFirstJob(spec)
			names := f.listKeys(f.bucket, "published/")
			spec.Phases[1].ReducerCount = 2
			message := f.runToError(spec).Error
			for _, name := range names {
				require.Contains(f, message, name)
			}
		},
		"another map": func(f *fixture) {
			spec := f.newGroupSpec()
			spec.Phases[1].Command = writeLineFiles
			spec = f.runFirstJob(spec)
			spec.Phases, spec.Inputs = []api.Phase{spec.Phases[0], mapPhase("tr a A"), spec.Phases[1]}, []string{f.getURL("in/a*")}
			f.requireStaleFiles(spec, "a1", "a2")
		},
		"a removed job with another list of inputs": func(f *fixture) {
			spec := f.newGroupSpec()
			spec.Inputs, spec.LiteralInputs = nil, []string{f.getURL("in/a1")}
			spec = f.runFirstJob(spec)
			firstID := spec.Reuse
			spec.LiteralInputs = []string{f.getURL("in/b1")}
			spec = f.runFirstJob(spec)
			f.removeToTombstone(firstID)
			f.runToEnd(spec, api.JobSucceeded)
		},
		"a removed sibling's group": func(f *fixture) {
			spec := f.runFirstJob(f.newGroupSpec())
			f.putObjects(map[string]string{"in/c1": "c1\n"})
			f.removeToTombstone(f.runFirstJob(spec).Reuse)
			f.deleteKey("in/c1")
			f.requireStaleFiles(spec, "c")
		},
		"a removed job's group": func(f *fixture) {
			spec := f.runFirstJob(f.newGroupSpec())
			firstID := spec.Reuse
			f.deleteKey("in/b1")
			spec.Reuse = f.requireStaleFiles(spec, "b")
			f.removeToTombstone(firstID)
			f.requireStaleFiles(spec, "b")
		},
		"a removed job with other arguments": func(f *fixture) {
			spec := f.runFirstJob(f.newGroupSpec())
			firstID := spec.Reuse
			spec.Inputs = []string{f.getURL("in/a*")}
			spec = f.runFirstJob(spec)
			f.removeToTombstone(firstID)
			f.runToEnd(spec, api.JobSucceeded)
			f.deleteKey("in/b1")
			f.requireStaleFiles(spec, "b")
		},
		"a removed job with the same arguments and a list": func(f *fixture) {
			spec := f.newGroupSpec()
			spec.Inputs, spec.LiteralInputs = []string{f.getURL("in/a*")}, []string{f.getURL("in/b1")}
			spec = f.runFirstJob(spec)
			firstID := spec.Reuse
			spec.LiteralInputs = nil
			spec = f.runFirstJob(spec)
			f.removeToTombstone(firstID)
			f.runToEnd(spec, api.JobSucceeded)
		},
		"a group of a job with --each": func(f *fixture) {
			spec := f.newGroupSpec()
			spec.Each = []api.Each{{Name: "k", Values: []string{"1", "2"}}}
			spec = f.runFirstJob(spec)
			firstID := spec.Reuse
			spec.Each, spec.Inputs = nil, []string{f.getURL("in/a*")}
			spec = f.runFirstJob(spec)
			f.deleteKey("in/b1")
			f.requireStaleFiles(spec, "b")
			f.removeToTombstone(firstID)
			f.requireStaleFiles(spec, "b")
			f.putObjects(map[string]string{"in/b1": "b1\n"})
			f.runToEnd(spec, api.JobSucceeded)
		},
		"a map of a job with --each": func(f *fixture) {
			f.putObjects(map[string]string{"in/a": "a\n", "in/b": "b\n"})
			spec := f.newPublishingSpec(mapPhase(writeLineFiles))
			spec.Each, spec.Overwrite = []api.Each{{Name: "k", Values: []string{"1"}}}, true
			spec = f.runFirstJob(spec)
			spec.Each, spec.Inputs = nil, []string{f.getURL("in/a")}
			spec = f.runFirstJob(spec)
			f.deleteKey("in/b")
			f.requireStaleFiles(spec, "b")
		},
		"a deleted input of another group": func(f *fixture) {
			spec := f.runFirstJob(f.newGroupSpec())
			f.deleteKey("in/a2")
			spec.Inputs = []string{f.getURL("in/a1")}
			f.runToEnd(spec, api.JobSucceeded)
		},
		"after a failed edit": func(f *fixture) {
			f.putObjects(map[string]string{"in/a": "old\n"})
			spec := f.runFirstJob(f.newPublishingSpec(mapPhase(writeLineFiles)))
			spec.Phases[0].Command = "false"
			failed, _ := f.runToEnd(spec, api.JobFailed)
			f.putObjects(map[string]string{"in/a": "new\n"})
			spec.Phases[0].Command, spec.Reuse = writeLineFiles, failed.ID
			f.requireStaleFiles(spec, "old")
		},
		"a removed step of a sheet": func(f *fixture) {
			spec := f.newTableSpec("sample\na\n", mapPhase(`: >"$MOBULA_OUTPUT_DIR/$sample.data"`))
			spec.Publish = f.getURL("published/")
			spec = f.runFirstJob(spec)
			firstID := spec.Reuse
			spec.Phases[0].Command = `: >"$MOBULA_OUTPUT_DIR/$sample.stats"`
			spec = f.runFirstJob(spec)
			f.removeToTombstone(firstID)
			f.runToEnd(spec, api.JobSucceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCase(newFixture(t, running))
		})
	}
}

func TestRemovalKeepsTheVerdictOnTheGroupsOfAnEditedReducer(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for _, addedMaps := range [][]api.Phase{nil, {mapPhase("cat")}} {
		f := newFixture(t, running)
		spec := f.runFirstJob(f.newGroupSpec())
		firstID := spec.Reuse
		spec.Phases[1].Command = ": edited; " + writeGroupFile
		spec.Phases, spec.Inputs = slices.Insert(spec.Phases, 1, addedMaps...), []string{f.getURL("in/a*")}
		spec = f.runFirstJob(spec)
		checkVerdicts := func() {
			f.deleteKey("in/b1")
			f.requireStaleFiles(spec, "b")
			f.putObjects(map[string]string{"in/b1": "b1\n"})
			f.runToEnd(spec, api.JobSucceeded)
		}
		checkVerdicts()
		f.removeToTombstone(firstID)
		checkVerdicts()
	}
}

func TestFailedReduceTaskStopsOnlyItsOwnGroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	spec := f.newTableSpec("sample,family\na,first\nb,first\nc,second\nd,second\n", mapPhase("[ $sample != b ]"),
		api.Phase{Type: api.Reduce, Command: "[ $sample != c ]", GroupBy: "sample"},
		api.Phase{Type: api.Reduce, Command: writeGroupFile, GroupBy: "family"})
	spec.Publish, spec.AllowPartial = f.getURL("published/"), true
	f.runToEnd(spec, api.JobFailed)
	require.Equal(t, "first", f.listPublishedNames())
}

func TestIndexThatWasMadeWithoutItsDataIsChecked(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	const writeIndex = `: >"$MOBULA_OUTPUT_DIR/a.bai"`
	writeData, readFiles := mapPhase(`cat >"$MOBULA_OUTPUT_DIR/a.bam"`), reducePhase(writeIndex, 1)
	readFiles.Type = api.ReduceFiles
	newReader := func(f *fixture) api.JobSpec {
		reader := f.newSpec(mapPhase("true"))
		reader.Inputs, reader.Sidecars = []string{f.getURL("published/a.bam")}, []string{".bam=.bai"}
		return reader
	}
	for name, makeIndex := range map[string]func(*fixture){
		"a row": func(f *fixture) {
			spec := f.newTableSpec("data\n@published/a.bam\n", mapPhase(writeIndex))
			spec.Publish = f.getURL("published/")
			f.runToEnd(spec, api.JobSucceeded)
		},
		"a reducer of inputs": func(f *fixture) {
			spec := f.newPublishingSpec(readFiles)
			spec.Inputs = []string{f.getURL("published/*.bam")}
			f.runToEnd(spec, api.JobSucceeded)
		},
		"a reducer of a map that replaces its input": func(f *fixture) {
			f.putObjects(map[string]string{"published/a.bam": "OLD"})
			spec := f.newPublishingSpec(mapPhase("tr A-Z a-z | "+writeData.Command), readFiles)
			spec.Inputs, spec.Overwrite = []string{f.getURL("published/a.bam")}, true
			f.runToEnd(spec, api.JobSucceeded)
		},
		"a reducer of reused files": func(f *fixture) {
			f.deleteKey("published/a.bam")
			spec := f.runFirstJob(f.newPublishingSpec(writeData, reducePhase("true", 1)))
			spec.Phases[1] = readFiles
			f.runToEnd(spec, api.JobSucceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, running)
			f.putObjects(map[string]string{"in/a": "old", "published/a.bam": "old"})
			makeIndex(f)
			f.putObjects(map[string]string{"published/a.bam": "old"})
			f.runToEnd(newReader(f), api.JobSucceeded)
			f.putObjects(map[string]string{"published/a.bam": "new"})
			_, results := f.runToEnd(newReader(f), api.JobFailed)
			require.Equal(t, []api.TaskErrorCode{api.InputUnavailable}, listResultCodes(results))
		})
	}
	t.Run("data that the job has not had", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, running)
		f.putObjects(map[string]string{"in/a": "new", "published/a.bam": "old"})
		f.runToEnd(f.newPublishingSpec(readFiles), api.JobSucceeded)
		f.putObjects(map[string]string{"published/a.bam": "new"})
		f.runToEnd(newReader(f), api.JobSucceeded)
	})
}

func TestIndexIsCheckedAgainstDataThatWasReplacedDuringItsReducer(t *testing.T) {
	t.Parallel()
	for _, isReused := range []bool{false, true} {
		t.Run(fmt.Sprint("reused ", isReused), func(t *testing.T) {
			t.Parallel()
			f := newGatedFixture(t)
			f.putObjects(map[string]string{"in/a": "old", "other/a": "new"})
			writeData := mapPhase(`cat >"$MOBULA_OUTPUT_DIR/a.bam"`)
			spec, replacement := f.newPublishingSpec(writeData, reducePhase("true", 1)), f.newPublishingSpec(writeData)
			replacement.Inputs, replacement.Overwrite = []string{f.getURL("other/a")}, true
			if isReused {
				spec = f.runFirstJob(spec)
			}
			spec.Phases[1] = reduceFilesPhase(`echo started >&2; until [ -e ` + f.gatePath + ` ]; do sleep 0.05; done; : >"$MOBULA_OUTPUT_DIR/a.bam.bai"`)
			id := f.submitJob(spec)
			f.waitForLog(id, "started")
			f.runToEnd(replacement, api.JobSucceeded)
			f.openGate()
			f.waitForEnd(id, api.JobSucceeded)

			reader := f.newSpec(mapPhase("true"))
			reader.Inputs, reader.Sidecars = []string{f.getURL("published/a.bam")}, []string{".bai"}
			_, results := f.runToEnd(reader, api.JobFailed)
			require.Equal(t, []api.TaskErrorCode{api.InputUnavailable}, listResultCodes(results))
			shellSpec := &api.ShellSpec{Input: reader.Inputs[0], Sidecars: reader.Sidecars, Command: "true"}
			_, err := f.jobs.OpenShell(t.Context(), f.user, shellSpec)
			require.ErrorContains(t, err, "for another version of")

			f.putObjects(map[string]string{"published/a.bam": "old"})
			f.runToEnd(reader, api.JobSucceeded)
			shell, err := f.jobs.OpenShell(t.Context(), f.user, shellSpec)
			require.NoError(t, err)
			require.NoError(t, f.jobs.CloseShell(t.Context(), f.user, shell.ID))
		})
	}
}

func TestReuseNamesTheFilesOfAMovedReducer(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for name, inserted := range map[string]api.Phase{"map": mapPhase("tr ab AB"), "reducer": reducePhase("tr ab AB", 1)} {
		for _, isDropped := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " dropped ", isDropped), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, running)
				f.putObjects(map[string]string{"in/a": "a\n"})
				before := []api.Phase{mapPhase("cat"), reducePhase(writeLineFiles, 1)}
				after, staleName := slices.Insert(slices.Clone(before), 1, inserted), "a"
				if isDropped {
					before, after, staleName = after, before, "A"
				}
				spec := f.runFirstJob(f.newPublishingSpec(before...))
				firstID := spec.Reuse
				spec.Phases = after
				spec.Reuse = f.requireStaleFiles(spec, staleName)
				f.removeToTombstone(firstID)
				spec.Overwrite = true
				f.requireStaleFiles(spec, staleName)
			})
		}
	}
}
