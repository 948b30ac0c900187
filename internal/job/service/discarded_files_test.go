package service_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/testenv"
)

// cordonWest leaves one node for tasks, so that no second attempt runs.
func (f *fixture) cordonWest() { f.setCordon("west-storage-1", true) }

func (f *fixture) setCordon(nodeName string, isCordoned bool) {
	require.NoError(f, f.objects.Member.SetNodeCordon(f.Context(), f.cluster.GetNode(nodeName).Member.GetTransport().Self().ID, isCordoned))
	for _, name := range []string{"east-gateway-1", "west-gateway-1", nodeName} {
		_, err := f.cluster.GetNode(name).Member.RefreshMap(f.Context())
		require.NoError(f, err)
	}
}

// requireNoStagedFiles waits until one task of a job that goes on has failed, so that no sweep can have deleted its files.
func (f *fixture) requireNoStagedFiles(id string) {
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.FailedCount == 1 })
	require.Empty(f, f.listKeys(cluster.NewIntermediateBucket(cluster.IntermediateBucketID), id))
}

func TestFailedSplitTaskLeavesNoStagedFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": strings.Repeat("row\n", 2000) + "last\n", "in/b": "endless\n"})
	f.cordonWest()
	spec := f.newPublishingSpec(mapPhase(`case $(cat) in *last) exit 1;; endless) sleep 1000;; esac; mktemp "$MOBULA_OUTPUT_DIR/XXXXXXXX"`))
	spec.SplitBytes, spec.RecordLines = 3<<10, 1
	f.requireNoStagedFiles(f.submitJob(spec))
}

func TestKnownBugCrashedNodeLeavesStagedFiles(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putObjects(map[string]string{"in/a": "first\n" + strings.Repeat("row\n", 1000) + "last\n", "in/b": "endless\n"})
	f.cordonWest()
	spec := f.newPublishingSpec(mapPhase(`case $(cat) in first*) seq 1000 >"$MOBULA_OUTPUT_DIR/rows";; *last) ` + f.gateCommand + `;; endless) sleep 1000;; esac`))
	spec.SplitBytes, spec.RecordLines = 3<<10, 1
	spec.Limits.CPU = 0.5 // Both pieces and the endless task, which prevents the sweep, run at once.
	id := f.submitJob(spec)
	listStagedKeys := func() []string { return f.listKeys(cluster.NewIntermediateBucket(cluster.IntermediateBucketID), id) }
	var keys []string
	f.waitUntil("the first piece has staged its file", func() bool { keys = listStagedKeys(); return len(keys) > 0 })
	f.cluster.KillNode("east-storage-1")
	f.cluster.StartNode("east-storage-1")
	f.openGate()
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 })
	var violation error
	if slices.Contains(listStagedKeys(), keys[0]) {
		violation = fmt.Errorf("%s remains in a bucket without a quota, although another attempt has been committed", keys[0])
	}
	testenv.ExpectBug(t, "K29", violation)
}
