package cli

import (
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// damageCopies overwrites content in each file of the storage nodes that has it.
func damageCopies(t *testing.T, cluster *nodetest.Cluster, content string) {
	for _, name := range cluster.ListNodeNames() {
		if !strings.Contains(name, "storage") {
			continue
		}
		require.NoError(t, filepath.WalkDir(cluster.GetConfig(name).DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // A directory, or a file that the node has removed, has no copy.
			offset := strings.Index(string(data), content[:1000])
			if offset < 0 {
				return nil
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.WriteAt(make([]byte, len(content)), int64(offset))
			return err
		}))
	}
}

func TestSyncReplacesAnObjectWithoutAnIntactCopy(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{StorageNodesPerSite: 1})
	direct, err := client.New(client.Config{Endpoints: []string{cluster.EastURL}, AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, DisableRetries: true})
	require.NoError(t, err)
	defer direct.Close()
	files := map[string]string{"small": strings.Repeat("s", 100_000), "large": strings.Repeat("l", 2*maxMD5ComparisonSize)}
	line := "sync " + writeTree(t, files) + " s3://runs/"
	requireSuccess(t, "mb", "s3://runs")
	runLine(t, line)
	for key, content := range files {
		damageCopies(t, cluster, content)
		_, _, err = direct.GetObject(t.Context(), "runs", key)
		require.Error(t, err, key)
	}
	runLine(t, line)
	require.True(t, maps.Equal(files, loadTree(t, "s3://runs")))
}

func TestSyncWaitsForOnlyOneCopy(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{StorageNodesPerSite: 1})
	files := map[string]string{"inline": "i", "stored": strings.Repeat("s", 100_000)}
	line := "sync " + writeTree(t, files) + " s3://runs/"
	requireSuccess(t, "mb", "s3://runs")
	runLine(t, line)
	cluster.Links.SetRoundTrip(100 * time.Millisecond)
	direct := newDirectClient(t, cluster.EastURL, cluster.AccessKey, cluster.SecretKey)
	for key := range files {
		require.Eventually(t, func() bool {
			all, allErr := direct.StatObject(t.Context(), "runs", key)
			first, firstErr := direct.StatAnyCopy(t.Context(), "runs", key)
			return allErr == nil && firstErr == nil && len(all.Copies) == 2 && len(first.Copies) == 1
		}, clustertest.Timeout, time.Millisecond, key)
	}
	interceptRequests(t, cluster, func(request *http.Request) bool {
		return request.URL.Query().Has("list-type") || request.URL.Query().Has("any_copy")
	})
	runLine(t, line)
}
