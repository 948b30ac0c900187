package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestAssetsAreTheNamedFilesAndAreInspected(t *testing.T) {
	directory := writeTree(t, map[string]string{"ref/a": "other", "real/ref/a": "named", "real/inner/b": ""})
	require.NoError(t, os.Symlink("real/inner", directory+"/link"))
	files, err := listAssetFiles(directory+"/link/../ref", "ref", nil)
	require.NoError(t, err)
	content, err := os.ReadFile(files[0].path)
	require.NoError(t, err)
	require.Equal(t, "named", string(content))

	cluster := startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://lab")
	putObject(t, "s3://lab/panel/motifs", "Z\x00\xfc\x00\n\x00")
	var stderr strings.Builder
	in := &invocation{ctx: t.Context(), stderr: &stderr, client: newDirectClient(t, cluster.EastURL, cluster.AccessKey, cluster.SecretKey)}
	_, err = resolveAssets(in, []string{"s3://lab/panel/"}, true)
	require.NoError(t, err)
	require.Contains(t, stderr.String(), "s3://lab/panel/motifs is UTF-16")
}
