package cli

import (
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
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

func TestSyncConfirmsObjectsInBatchesOrSingly(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{StorageNodesPerSite: 1})
	files := map[string]string{"empty": "", "inline": "i", "stored": strings.Repeat("s", 100_000), "lost": strings.Repeat("l", 100_000)}
	line := "sync " + writeTree(t, files) + " s3://runs/"
	requireSuccess(t, "mb", "s3://runs")
	runLine(t, line)
	for _, allowedPath := range []string{"/stat", "/stat/confirmed"} {
		interceptRequests(t, cluster, func(request *http.Request) bool {
			return request.URL.Query().Has("list-type") || strings.HasSuffix(request.URL.Path, allowedPath)
		})
		runLine(t, line)
	}

	direct, err := client.New(client.Config{Endpoints: []string{cluster.EastURL}, AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, DisableRetries: true})
	require.NoError(t, err)
	defer direct.Close()
	damageCopies(t, cluster, files["lost"])
	_, _, err = direct.GetObject(t.Context(), "runs", "lost")
	require.Error(t, err)
	listKeys := func(user *client.Client) (keys []string) {
		objects, err := user.ListConfirmedObjects(t.Context(), "runs", []string{"", "\xff", "absent", "empty", "inline", "lost", "stored"})
		require.NoError(t, err)
		for _, object := range objects {
			require.EqualValues(t, len(files[object.Key]), object.Size)
			keys = append(keys, object.Key)
		}
		return keys
	}
	require.Equal(t, []string{"empty", "inline", "stored"}, listKeys(direct))
	t.Setenv("MOBULA_ENDPOINTS", cluster.EastURL)
	stranger := decodeLines[api.UserCredentials](t, runLine(t, "admin user add stranger --json"))[0]
	require.Empty(t, listKeys(newDirectClient(t, cluster.EastURL, stranger.AccessKey, stranger.SecretKey)))
	_, err = direct.ListConfirmedObjects(t.Context(), "runs", make([]string, api.MaxConfirmedKeyCount+1))
	require.ErrorContains(t, err, "expected at most 1000")
}
