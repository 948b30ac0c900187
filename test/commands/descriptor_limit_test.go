package commands

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestCopyFitsTheDescriptorLimit(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 2})
	source, destination := t.TempDir(), t.TempDir()
	for index := range 600 {
		require.NoError(t, os.WriteFile(fmt.Sprint(source, "/", index), fmt.Append(nil, index), 0o600))
	}
	c.RunCommand(devcluster.East, "bash", "-ec", `ulimit -n 256; "$0" mb s3://runs; "$0" cp -r "$1/" s3://runs/; "$0" cp -r s3://runs/ "$2/"; diff -r "$1" "$2"
		for file in "$2"/*; do echo outdated >"$file"; done; "$0" cp -r --skip-identical s3://runs/ "$2/"; diff -r "$1" "$2"`,
		harness.Binary, source, destination)
}
