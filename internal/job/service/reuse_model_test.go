package service_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// modelCommand writes one file with a new name. It fails or blocks if its row's object says so.
const modelCommand = `read action <"$f"; [ $action != fail ]; [ $action != block ] || sleep 1000; mktemp "$MOBULA_OUTPUT_DIR/XXXXXXXX"`

// modelRows has two identical rows.
var modelRows = []string{"in/a", "in/b", "in/c", "in/c"}

type modelJob struct {
	id                                 string
	parent                             *modelJob
	version                            int
	overwrites, isCancelled, isRemoved bool
	status                             *api.JobStatus
	// nameByRow has the file of each successful row.
	nameByRow map[int]string
}

func (j *modelJob) hasAncestor(other *modelJob) bool {
	return j.parent != nil && (j.parent == other || j.parent.hasAncestor(other))
}

type modelFile struct {
	writer *modelJob
	row    int
}

// mayDelete is the rule of docs/pipelines.md.
func (j *modelJob) mayDelete(name string, file modelFile) bool {
	ownName, hasSucceeded := j.nameByRow[file.row]
	return j.overwrites && !j.isCancelled && j.hasAncestor(file.writer) && j.version == file.writer.version && hasSucceeded && ownName != name
}

// reuseModel has the jobs over one prefix, all of which have one root, and the files that exist.
type reuseModel struct {
	*fixture
	random *rand.Rand
	jobs   []*modelJob
	files  map[string]modelFile
}

func (m *reuseModel) isChosen(oneIn int) bool { return m.random.IntN(oneIn) == 0 }

func (m *reuseModel) submitNextJob() *modelJob {
	next, rows := &modelJob{overwrites: !m.isChosen(6), nameByRow: map[int]string{}}, modelRows
	visible := slices.DeleteFunc(slices.Clone(m.jobs), func(other *modelJob) bool { return other.isRemoved })
	if len(visible) > 0 {
		if next.parent = visible[len(visible)-1]; m.isChosen(4) {
			next.parent = visible[m.random.IntN(len(visible))]
		}
		if next.version = next.parent.version; next.overwrites && m.isChosen(6) {
			next.version++
		}
		if m.isChosen(5) {
			rows = rows[:len(rows)-1]
		}
	}
	spec := m.newTableSpec("f\n@"+strings.Join(rows, "\n@")+"\n", mapPhase(modelCommand))
	spec.Publish, spec.Overwrite, spec.Environment = m.getURL("published/"), next.overwrites, []string{fmt.Sprint("VERSION=", next.version)}
	if next.parent != nil {
		spec.Reuse = next.parent.id
	}
	next.id = m.submitJob(spec)
	return next
}

// endJob cancels a blocked job once its other tasks have ended, and adds its files to the model.
func (m *reuseModel) endJob(current *modelJob, isBlocked bool) {
	if current.isCancelled = isBlocked; isBlocked {
		m.waitForStatus(current.id, func(status *api.JobStatus) bool {
			return status.InputCount > 0 && status.SucceededCount+status.FailedCount == status.InputCount-1
		})
		require.NoError(m, m.fixture.jobs.CancelJob(m.Context(), m.user, current.id))
	}
	current.status = m.waitForStatus(current.id, func(status *api.JobStatus) bool { return status.State.IsFinal() })
	row := 0
	require.NoError(m, m.fixture.jobs.ScanResults(m.Context(), m.user, current.id, false, func(result *api.TaskResult) error {
		if result.Error == nil {
			if current.nameByRow[row] = path.Base(result.Files[0]); !result.Reused {
				m.files[current.nameByRow[row]] = modelFile{current, row}
			}
		}
		row++
		return nil
	}))
	m.jobs = append(m.jobs, current)
}

// checkStep compares the prefix with the model after the jobs of one step, which have overlapped.
func (m *reuseModel) checkStep(ended []*modelJob) {
	names := strings.Fields(m.listPublishedNames())
	for name, file := range m.files {
		mayDelete := slices.ContainsFunc(ended, func(current *modelJob) bool { return current.mayDelete(name, file) })
		if !slices.Contains(names, name) {
			require.True(m, mayDelete, "file %s of row %d of job %s was deleted", name, file.row, file.writer.id)
			delete(m.files, name)
		} else if !file.writer.isRemoved {
			require.False(m, mayDelete, "file %s of row %d of job %s was kept", name, file.row, file.writer.id)
		}
	}
	require.Len(m, names, len(m.files))
	if current := ended[0]; len(ended) == 1 && current.status.FailedCount == 0 {
		others := slices.DeleteFunc(names, func(name string) bool { return current.nameByRow[m.files[name].row] == name })
		require.Equal(m, len(others) == 0, current.status.State == api.JobSucceeded, "other files %v, status %+v", others, current.status)
		for _, name := range others[:min(len(others), 10)] {
			require.Contains(m, current.status.Error, name)
			if !m.isChosen(4) {
				require.NoError(m, m.objects.DeleteObject(m.Context(), m.bucket, "published/"+name, nil))
				delete(m.files, name)
			}
		}
	} else if len(ended) == 2 && current.status.State == api.JobSucceeded && ended[1].status.State == api.JobSucceeded {
		require.LessOrEqual(m, len(names), len(modelRows), "two overlapping jobs have succeeded with mixed files")
	}
}

func (m *reuseModel) runStep() {
	actions := map[string]string{"in/a": "run\n"}
	if m.isChosen(4) {
		actions["in/a"] = "block\n"
	}
	if m.isChosen(2) {
		actions[modelRows[1+m.random.IntN(2)]] = []string{"run\n", "run\n", "run\n", "fail\n"}[m.random.IntN(4)]
	}
	m.putObjects(actions)
	started := []*modelJob{m.submitNextJob()}
	if len(m.jobs) > 0 && actions["in/a"] == "run\n" && m.isChosen(3) {
		started = append(started, m.submitNextJob())
	}
	for _, current := range started {
		m.endJob(current, actions["in/a"] != "run\n")
	}
	m.checkStep(started)
	if removed := m.jobs[m.random.IntN(len(m.jobs))]; m.isChosen(4) && !removed.isRemoved && removed != m.jobs[len(m.jobs)-1] {
		removed.isRemoved = true
		m.removeToTombstone(removed.id)
	}
	for key, action := range actions {
		if action == "fail\n" {
			m.putObjects(map[string]string{key: "run\n"})
		}
	}
}

func TestChainsOfReuseJobsMatchAModelOfTheirFiles(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 2)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			model := &reuseModel{fixture: newFixture(t, running), random: rand.New(rand.NewPCG(seed, 0)), files: map[string]modelFile{}}
			model.putObjects(map[string]string{"in/b": "run\n", "in/c": "run\n"})
			for range 12 {
				model.runStep()
			}
		})
	}
}

func TestReuseKeepsTheFilesOfOtherAnalyses(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	const writeName = `: >"$MOBULA_OUTPUT_DIR/${NAME:-first}"`
	t.Run("another step", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, running)
		f.putNumbers(1)
		first, _ := f.runToEnd(f.newPublishingSpec(mapPhase(writeName)), api.JobSucceeded)
		spec := f.newPublishingSpec(mapPhase("NAME=second; " + writeName))
		spec.Reuse = first.ID
		second, _ := f.runToEnd(spec, api.JobSucceeded)
		spec.Reuse, spec.Overwrite = second.ID, true
		f.runToEnd(spec, api.JobSucceeded)
		require.Equal(t, "first second", f.listPublishedNames())
	})
	t.Run("a reducer with other variables", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, running)
		f.putNumbers(1)
		spec := f.newPublishingSpec(mapPhase("cat"), reducePhase(writeName, 1))
		first, _ := f.runToEnd(spec, api.JobSucceeded)
		spec.Reuse, spec.Overwrite, spec.Environment = first.ID, true, []string{"NAME=second"}
		f.requireStaleFiles(spec, "first")
		require.Equal(t, "first second", f.listPublishedNames())
	})
	t.Run("a second analysis of a sheet", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, running)
		const writeGroup = `: >"$MOBULA_OUTPUT_DIR/${NAME:-first}.$MOBULA_GROUP"`
		newSpec := func(rows, command, reusedID string) api.JobSpec {
			spec := f.newTableSpec("sample\n"+rows, mapPhase("true"), api.Phase{Type: api.Reduce, Command: command, GroupBy: "sample"})
			spec.Publish, spec.Overwrite, spec.Reuse = f.getURL("published/"), true, reusedID
			return spec
		}
		first, _ := f.runToEnd(newSpec("a\nb\n", writeGroup, ""), api.JobSucceeded)
		second, _ := f.runToEnd(newSpec("a\nb\n", "NAME=second; "+writeGroup, first.ID), api.JobSucceeded)
		// The files of a row that is left out count in any analysis.
		f.requireStaleFiles(newSpec("a\n", "NAME=third; "+writeGroup, second.ID), "first.b", "second.b")
	})
}

func TestReuseNamesTheFilesOfARenamedInput(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for _, phases := range [][]api.Phase{
		{mapPhase(`: >"$MOBULA_OUTPUT_DIR/${MOBULA_INPUT##*/}"`)},
		{mapPhase("cat"), {Type: api.Reduce, Command: `: >"$MOBULA_OUTPUT_DIR/$MOBULA_GROUP"`, GroupByKey: "in/(.*)"}},
	} {
		f := newFixture(t, running)
		f.putObjects(map[string]string{"in/a": "\n", "in/typo": "\n"})
		spec := f.newPublishingSpec(phases...)
		first, _ := f.runToEnd(spec, api.JobSucceeded)
		require.NoError(t, f.objects.DeleteObject(t.Context(), f.bucket, "in/typo", nil))
		f.putObjects(map[string]string{"in/b": "\n"})
		spec.Reuse = first.ID
		f.requireStaleFiles(spec, "typo")
		require.Equal(t, "a b typo", f.listPublishedNames())
	}
}

func TestJobDeletesNothingAfterItsGrantIsRevoked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	owner := newFixture(t, f.cluster)
	grant := &clusterpb.Grant{BucketId: owner.bucket.Id, GranteeId: f.user.Id, Prefix: "published/", Write: true}
	changeAccess := func(change *clusterpb.AccessChange) {
		require.NoError(t, f.objects.Member.ChangeAccess(t.Context(), change))
	}
	changeAccess(&clusterpb.AccessChange{Operation: &clusterpb.AccessChange_PutGrant{PutGrant: grant}})
	spec := f.newSpec(mapPhase(`read name; [ $name != block ] || sleep 1000; : >"$MOBULA_OUTPUT_DIR/$name"`))
	spec.Publish = owner.getURL("published/")
	f.putObjects(map[string]string{"in/a": "old\n"})
	first, _ := f.runToEnd(spec, api.JobSucceeded)
	f.putObjects(map[string]string{"in/a": "new\n", "in/b": "block\n"})
	spec.Reuse, spec.Overwrite = first.ID, true
	id := f.submitJob(spec)
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	changeAccess(&clusterpb.AccessChange{Operation: &clusterpb.AccessChange_DeleteGrant{DeleteGrant: grant}})
	f.waitForEnd(id, api.JobFailed)
	require.Equal(t, "new old", owner.listPublishedNames())
}

func TestFilesOfAnotherJobAreNoOtherAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	for _, suffix := range []string{"dat", "dat.idx"} {
		f.runToEnd(f.newPublishingSpec(mapPhase(`cd "$MOBULA_OUTPUT_DIR"; touch {1..40}.`+suffix)), api.JobSucceeded)
	}
	spec := f.newSpec(mapPhase("true"))
	spec.Inputs, spec.Sidecars = []string{f.getURL("published/1.dat")}, []string{".idx"}
	f.runToEnd(spec, api.JobSucceeded)
}
