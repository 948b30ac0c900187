package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestToolsAndAssets(t *testing.T) {
	// Each node's awk is a stand-in that is not gawk. The western nodes have another build of it, and one more program.
	eastTools := writeTree(t, map[string]string{"bin/awk": "#!/bin/sh\necho ${1:-7}\n"})
	westTools := writeTree(t, map[string]string{"bin/awk": "#!/bin/sh\necho  ${1:-7}\n", "bin/aligner": "#!/bin/sh\n"})
	for _, path := range []string{filepath.Dir(eastTools), eastTools + "/bin/awk", westTools + "/bin/awk", westTools + "/bin/aligner"} {
		require.NoError(t, os.Chmod(path, 0o755))
	}
	cluster := startCluster(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		if config.ToolDirectories = []string{eastTools}; config.Site == "west" {
			config.ToolDirectories = []string{westTools}
		}
	}})
	putKeys(t, "tools", "input")

	t.Run("status", func(t *testing.T) {
		var status string
		for deadline := time.Now().Add(time.Minute); !strings.Contains(status, "differ") && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			status = requireSuccess(t, "admin", "status")
		}
		assert.Contains(t, status, "awk is not gawk, which tasks without an image need, on east-storage-1, west-storage-1\n")
		assert.Contains(t, status, "tools on west-storage-1 differ from those on east-storage-1 (another build: awk; additional: aligner)\n")
	})

	t.Run("awk", func(t *testing.T) {
		// An awk that the operator has put in a tool directory is as deliberate as an image's.
		assert.Equal(t, "7\n", requireSuccess(t, "run", "--map", "awk", "s3://tools/input"))
	})

	t.Run("part of an uploaded directory", func(t *testing.T) {
		requireSuccess(t, "run", "--map", "true", "--asset", writeTree(t, map[string]string{"a": "", "b": ""}), "s3://tools/input")
		bucket, err := newDirectClient(t, cluster.EastURL, cluster.AccessKey, cluster.SecretKey).EnsureUserBucket(t.Context())
		require.NoError(t, err)
		url := listURLs(t, "-r", "s3://"+bucket+"/assets/")[0]
		requireSuccess(t, "rm", url)
		requireRefusal(t, "run --map true s3://tools/input --asset "+strings.TrimSuffix(url, "a"), "it has 1 files and was uploaded with 2")
	})

	t.Run("lists and workbooks", func(t *testing.T) {
		directory := writeTree(t, map[string]string{"list": "a\r\n\r\n#b\r\n", "padded": "a \n", "sheet.xlsx": "PK\x03\x04\x14\x00"})
		requireRefusal(t, "run --map true s3://tools/input --each k=@"+directory+"/list", `line 3: "#b" starts with #`)
		require.Equal(t, "[a]\n", requireSuccess(t, "run", "--map", `echo "[$k]"`, "--each", "k=@"+directory+"/padded", "s3://tools/input"))
		requireRefusal(t, "run --map true --tasks "+directory+"/sheet.xlsx", "is a workbook")
	})

	t.Run("asset text", func(t *testing.T) {
		for content, expected := range map[string]string{
			"\ufeffA\n": "byte order mark", "A\n\ufeffC\n": "byte order mark", strings.Repeat("A\n", 100_000) + "C\r\n": "CRLF", "A\rC\r": "carriage returns",
			"\xff\xfeA\x00\n\x00": "UTF-16", "\x00A\x00\n": "UTF-16", "caf\xe9\r\n": "CRLF", "A\nC": "", "\x1f\x8b\x08\x00\r\n": "", "": "",
		} {
			requireSuccess(t, "rm", "s3://tools/patterns")
			runCommand(t, exitSuccess, content, "put", "s3://tools/patterns", "--", "cat")
			for _, asset := range []string{"s3://tools/patterns", writeTree(t, map[string]string{"patterns": content}) + "/patterns"} {
				_, stderr := runCommand(t, exitSuccess, "", "run", "--dry-run", "--asset", asset, "s3://tools/input")
				assert.Equal(t, expected != "", strings.Contains(stderr, asset), "%.20q", content)
				assert.Contains(t, stderr, expected)
			}
		}
	})
}
