package job_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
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
	f.installTool("bin/unrelated", "#!/bin/sh\n")
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.EqualValues(t, 1, status.ReusedCount)
	f.installTool("bin/caller", "#!/bin/sh\necho version 2\n")
	require.Equal(t, "version 2\n", f.runJob(spec))
}

func TestKnownBugReuseIgnoresLibraries(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	library := f.installTool("lib/version", "1")
	spec := f.newSpec(mapPhase("cat " + filepath.Dir(library) + "/*"))
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	spec.Reuse = status.ID
	f.installTool("lib/version", "2")
	var violation error
	if output := f.runJob(spec); output != "2" {
		violation = fmt.Errorf("the output is that of version %s of an installed file, expected 2", output)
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
	expected, damagedCount := f.runJob(spec), 0
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		// The ended job's sandboxes are being deleted, so the walk ignores errors.
		_ = filepath.WalkDir(f.cluster.GetConfig(name).DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if strings.HasPrefix(filepath.Base(path), "spool-") {
				require.NoError(t, os.Chmod(path, 0o755))
				require.NoError(t, os.WriteFile(path, []byte("CATTACA"), 0))
				damagedCount++
			}
			return nil
		})
	}
	require.Positive(t, damagedCount)
	require.Equal(t, expected, f.runJob(spec))
}
