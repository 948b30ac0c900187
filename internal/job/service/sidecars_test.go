package service_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/metadata/shard"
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
