package service_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestAssetDirectoryWaitsForThePublicationOfItsFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "", ".hidden": "", "empty/": ""})
	spec := f.newSpec(mapPhase("ls -A " + f.bucket.Name + " | xargs"))
	spec.Assets, spec.Output = []api.Asset{{URL: f.getURL("")}}, ""
	pair := f.stagePair("new", false).reserveFiles()
	ctx, cancel := context.WithTimeout(t.Context(), blockedTimeout)
	defer cancel()
	_, err := f.jobs.DryRunJob(ctx, f.user, &spec)
	require.Error(t, err)
	require.NoError(t, pair.linkFiles())
	require.Equal(t, ".hidden bam bam.index in\n", f.runJob(spec))

	f.putObjects(map[string]string{"data/": "bytes"})
	_, err = f.jobs.DryRunJob(t.Context(), f.user, &spec)
	require.ErrorContains(t, err, `key "data/" of asset`)
}
