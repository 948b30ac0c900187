package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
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

func TestInspectionStopsAtAnUnavailableAsset(t *testing.T) {
	var readCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("prefix") {
			readCount.Add(1)
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(response, "<ListBucketResult>")
		for index := range 3 * maxAssetUploadCount {
			fmt.Fprintf(response, "<Contents><Key>panel/%02d</Key></Contents>", index)
		}
		fmt.Fprint(response, "</ListBucketResult>")
	}))
	defer server.Close()
	unavailable, err := client.New(client.Config{Endpoints: []string{server.URL}, AccessKey: "key", SecretKey: "secret", DisableRetries: true})
	require.NoError(t, err)
	defer unavailable.Close()
	var stderr strings.Builder
	assets, err := resolveAssets(&invocation{ctx: t.Context(), stderr: &stderr, client: unavailable}, []string{"s3://lab/panel/", "s3://lab/genome"}, true)
	require.NoError(t, err)
	require.Len(t, assets, 2)
	require.Positive(t, readCount.Load())
	require.LessOrEqual(t, readCount.Load(), int64(maxAssetUploadCount))
	require.Contains(t, stderr.String(), "--asset s3://lab/panel/ cannot be read now")
}
