package service_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func (f *fixture) requireToolMismatch(id string) {
	_, results := f.waitForEnd(id, api.JobFailed)
	failure := results[slices.IndexFunc(results, func(result *api.TaskResult) bool { return result.Error != nil })].Error
	require.Equal(f, api.ToolMismatch, failure.Code, failure.Message)
	require.Contains(f, failure.Message, "aligner")
}

// submitGatedJob returns when the first of two tasks has run aligner. The second runs it after openGate.
func (f gatedFixture) submitGatedJob() (id, scheduler string) {
	f.putObjects(map[string]string{"in/a": "first\n", "in/b": "second\n"})
	id = f.submitJob(f.newSpec(mapPhase(`read name; if [ $name = second ]; then ` + f.gateCommand + "; fi; aligner")))
	return id, f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 }).Scheduler
}

func TestJobFailsIfItsProgramIsUpdated(t *testing.T) {
	t.Parallel()
	testUpdatedProgram(t, false)
}

// A scheduler may die between the commit of a result and that of the record.
func TestJobFailsIfOnlyAResultHasItsUpdatedProgram(t *testing.T) {
	t.Parallel()
	testUpdatedProgram(t, true)
}

func testUpdatedProgram(t *testing.T, erasesRecordedPrograms bool) {
	f := newGatedFixture(t)
	f.installTool("bin/aligner", "#!/bin/sh\necho 1\n")
	id, scheduler := f.submitGatedJob()
	f.waitForStatus(id, func(*api.JobStatus) bool { return len(f.getRecord(id).HostPrograms) > 0 })
	if erasesRecordedPrograms {
		_, err := job.UpdateRecord(t.Context(), f.objects.Metadata, f.getRecord(id), func(record *jobpb.Record) error {
			record.HostPrograms = nil
			return nil
		})
		require.NoError(t, err)
	}
	// Only the metadata is left of the first version.
	f.cluster.KillNode(scheduler)
	f.useGateway(clustertest.West)
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		f.cluster.KillNode(name)
	}
	f.installTool("bin/aligner", "#!/bin/sh\necho 2\n")
	f.openGate()
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		f.cluster.StartNode(name)
	}
	f.requireToolMismatch(id)
	require.Equal(t, "2\n2\n", f.readOutputs(f.retryToEnd(id, api.JobSucceeded).ID))
}

func TestJobFailsIfItsNodesHaveDifferentPrograms(t *testing.T) {
	t.Parallel()
	directories := map[bool]string{}
	for isEast, version := range map[bool]string{true: "1", false: "2"} {
		directories[isEast] = createToolDirectory(t)
		tools := gatedFixture{fixture: &fixture{T: t}, gatePath: directories[isEast] + "/open"}
		tools.installTool("bin/aligner", "#!/bin/sh\necho "+version+"\n")
		tools.installTool("bin/sorter", "#!/bin/sh\necho same\n")
	}
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		config.ToolDirectories = []string{directories[strings.HasPrefix(config.Name, clustertest.East)]}
	}}))
	f.putNumbers(40)
	spec := f.newSpec(mapPhase("sleep 0.1; sorter"))
	require.Equal(t, strings.Repeat("same\n", 40), f.runJob(spec))

	// Each node runs one part, and the second job takes the first one's results.
	spec = f.newSpec(mapPhase("aligner"))
	f.setCordon("west-storage-1", true)
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	f.setCordon("west-storage-1", false)
	f.setCordon("east-storage-1", true)
	f.putObjects(map[string]string{"in/new": "1\n"})
	spec.Reuse = status.ID
	f.requireToolMismatch(f.submitJob(spec))
}

func TestJobFailsIfItsModuleIsUpdated(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.installTool("bin/aligner", "#!/bin/sh\n. "+f.installTool("lib/aligner.sh", "echo 1\n")+"\n")
	id, _ := f.submitGatedJob()
	f.installTool("lib/aligner.sh", "echo 2\n")
	f.openGate()
	f.requireToolMismatch(id)
}

func TestJobFailsOnlyIfItsNodesDifferInAModuleThatItUses(t *testing.T) {
	t.Parallel()
	directories := map[bool]string{}
	for isEast, version := range map[bool]string{true: "1", false: "2"} {
		directories[isEast] = createToolDirectory(t)
		tools := gatedFixture{fixture: &fixture{T: t}, gatePath: directories[isEast] + "/open"}
		tools.installTool("bin/run-module", "#!/bin/sh\n. ${0%/*}/../lib/$1\n")
		tools.installTool("lib/aligner", "echo "+version+"\n")
		tools.installTool("lib/sorter", "echo same\n")
	}
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		config.ToolDirectories = []string{directories[strings.HasPrefix(config.Name, clustertest.East)]}
	}}))
	// Each node runs one task, and the second job takes the first one's result.
	submitToBothNodes := func(module string) (id string) {
		spec := f.newSpec(mapPhase("run-module " + module))
		f.setCordon("east-storage-1", false)
		f.setCordon("west-storage-1", true)
		f.putObjects(map[string]string{"in/east-" + module: "1\n"})
		status, _ := f.runToEnd(spec, api.JobSucceeded)
		f.setCordon("west-storage-1", false)
		f.setCordon("east-storage-1", true)
		f.putObjects(map[string]string{"in/west-" + module: "1\n"})
		spec.Reuse = status.ID
		return f.submitJob(spec)
	}
	f.waitForEnd(submitToBothNodes("sorter"), api.JobSucceeded)
	f.requireToolMismatch(submitToBothNodes("aligner"))
}
