package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestJobWithOtherArgumentsDoesNotReadItsOwnOutputs(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for _, c := range []struct {
		phase         api.Phase
		first, second []string
	}{
		{mapPhase("cat"), []string{"in/**/[0-9]*"}, []string{"in/**"}},
		{mapPhase(`cat >"$MOBULA_OUTPUT_DIR/copy"`), []string{"in/000"}, []string{"in/*"}},
		{reducePhase("cat", 1), []string{"in/**"}, []string{"in/**", "more/"}},
		{reducePhase("cat", 1), []string{"in/0*"}, []string{"in/"}},
	} {
		f := newFixture(t, running)
		f.putObjects(map[string]string{"in/000": "\n", "more/a": "\n"})
		spec := api.JobSpec{Phases: []api.Phase{c.phase}, Output: f.getURL("in/out/"), Publish: f.getURL("in/")}
		setInputs := func(arguments ...string) *api.JobSpec {
			spec.Inputs = nil
			for _, argument := range arguments {
				spec.Inputs = append(spec.Inputs, f.getURL(argument))
			}
			return &spec
		}
		first, _ := f.runToEnd(*setInputs(c.first...), api.JobSucceeded)
		f.removeToTombstone(first.ID)
		_, err := f.jobs.DryRunJob(t.Context(), f.user, setInputs(c.second...))
		require.ErrorContains(t, err, "the same commands", c.second)
		_, err = f.jobs.DryRunJob(t.Context(), f.user, setInputs("in/out/", "more/"))
		require.NoError(t, err, "the next round of an iteration")
		spec.Assets = []api.Asset{{URL: f.getURL("in/000")}}
		_, err = f.jobs.DryRunJob(t.Context(), f.user, &spec)
		require.NoError(t, err, "an asset is no input")
	}
}
