package clients

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestPythonClient(t *testing.T) {
	harness.RequireTool(t, "snakemake")
	harness.RequireTool(t, "Rscript")
	runPythonTests(t, false)
}

func TestPythonClientOverTLS(t *testing.T) { runPythonTests(t, true, "-k", "test_map_and_reduce") }

// runPythonTests runs those of python/tests as an ordinary user.
func runPythonTests(t *testing.T, useTLS bool, arguments ...string) {
	harness.RequireTool(t, "pytest")
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, TLS: useTLS})
	var key api.UserCredentials
	credentials := c.RunCommand(devcluster.East, harness.Binary, "admin", "user", "add", "researcher", "--json")
	require.NoError(t, json.Unmarshal([]byte(credentials), &key))
	command := c.NewCommand(devcluster.East, "pytest", append([]string{"-q", "--basetemp", t.TempDir()}, arguments...)...)
	command.Dir = "../../python"
	command.Env = append(command.Env,
		"AWS_ACCESS_KEY_ID="+key.AccessKey, "AWS_SECRET_ACCESS_KEY="+key.SecretKey, "PYTHONDONTWRITEBYTECODE=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
