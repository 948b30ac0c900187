package service_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/testenv"
)

// putLinesInEast stores in/a, leaves only east-storage-1 to run tasks, and returns its copy.
func (f *fixture) putLinesInEast() *blobpb.Copy {
	f.putObjects(map[string]string{"in/a": strings.Repeat("ACGTACG\n", 300_000)})
	f.cordonWest()
	copies := f.getObject("in/a").Blob.Copies
	return copies[slices.IndexFunc(copies, func(stored *blobpb.Copy) bool { return f.getNodeName(stored) == "east-storage-1" })]
}

func TestWorkerThatHasReadADamagedCopyServesNoOtherAttempt(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	stored := f.putLinesInEast()
	// The pause lets the first verification pass, so that only the one after the answer finds the damage.
	id := f.submitJob(f.newSpec(api.Phase{Type: api.Worker, Command: `while IFS='"' read -r -a task; do
		if [ -z "${count-}" ]; then
			md5sum "${task[11]}" >&2; sleep 1; echo started >&2; ` + f.gateCommand + `; count=$(wc -l <"${task[11]}")
		fi
		echo $count >"${task[15]}"; echo "{\"id\": ${task[3]}, \"status\": 0}"; done`}))
	f.waitForLog(id, "started")
	f.overwriteCopy(stored, strings.Repeat("\n", 64<<10), 0)
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(t, "300000\n", f.readOutputs(id))
}

func TestKnownBugTransientDamageOfAnInputPasses(t *testing.T) {
	t.Parallel()
	// The first scrub begins a second after the start, and would correct the damage if it came before the task's read.
	f := newGatedFixtureWithNodes(t, 1, func(config *node.Config) { config.Maintenance.Disabled = true })
	stored := f.putLinesInEast()
	// Only the first eight files, starting with the largest, have a verification beside the command, whose timing would matter.
	for _, suffix := range strings.Split("012345678", "") {
		f.putObjects(map[string]string{"in/" + suffix: strings.Repeat("A", 3<<20)})
	}
	spec := f.newTableSpec("files\n"+f.getURL("in/")+"\n", mapPhase(`wc -l <"$files"/a; echo started >&2; `+f.gateCommand))
	f.overwriteCopy(stored, "\n", 0)
	id := f.submitJob(spec)
	f.waitForLog(id, "started")
	f.overwriteCopy(stored, "A", 0)
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	output := f.readOutputs(id)
	testenv.ExpectBugIf(t, "N257", output != "300000\n", "the job has succeeded with %q", output)
}
