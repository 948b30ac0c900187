package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
)

func TestInitWritesTheAdministratorKeyForAShell(t *testing.T) {
	directory := t.TempDir()
	nodes := "e1=east=127.0.0.1:1,e2=east=127.0.0.1:2,w1=west=127.0.0.1:3,w2=west=127.0.0.1:4,x=witness=127.0.0.1:5"
	path := filepath.Join(directory, administratorExportsFileName)
	require.Contains(t, requireSuccess(t, "init", "--dir", directory, "--metadata-node", nodes), path)
	config, err := cluster.LoadConfig(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"export", "AWS_ACCESS_KEY_ID=" + config.Administrator.AccessKey, "export", "AWS_SECRET_ACCESS_KEY=" + config.Administrator.SecretKey},
		strings.Fields(readTree(t, directory)[administratorExportsFileName]))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	require.ErrorContains(t, config.ValidateIdentity("e1", "eats", nil), `cluster.toml lists it in site "east"`)
}
