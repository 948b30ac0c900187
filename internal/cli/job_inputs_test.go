package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestHiddenKeysAndJoinedOutputs(t *testing.T) {
	startCluster(t, nodetest.Options{Jobs: true})

	t.Run("hidden keys", func(t *testing.T) {
		putKeys(t, "hidden", "a.csv", ".b.csv", ".checkpoints/a.csv", "d/c.csv", "d/.e", "d/.f.txt")
		const pattern = "s3://hidden/**/*.csv"
		stdout, stderr := runCommand(t, 0, "", "run", "--map", "cat", "--reduce", "cat", pattern)
		assert.Equal(t, "a.csv\nd/c.csv\n", stdout)
		assert.Contains(t, stderr, "2 hidden keys left out")
		assert.Contains(t, requireSuccess(t, "run", "--dry-run", pattern), "hidden   2\n")
		id := strings.TrimSpace(requireSuccess(t, "job", "submit", "--map", "cat", pattern, "s3://hidden/.b.csv"))
		assert.EqualValues(t, 1, decodeLines[api.JobStatus](t, requireSuccess(t, "job", "wait", "--json", id))[0].HiddenCount)
		assert.Equal(t, "d/.e\nd/.f.txt\nd/c.csv\n", requireSuccess(t, "run", "--map", "cat", "s3://hidden/*/"))
		assert.Contains(t, requireFailure(t, exitFailure, "run", "--map", "cat", "s3://hidden/d/*.txt"), "leading dot")

		assert.Equal(t, []string{"s3://hidden/a.csv", "s3://hidden/d/c.csv"}, listURLs(t, pattern))
		requireSuccess(t, "rm", "-r", "--glob", "s3://hidden/*")
		assert.Equal(t, []string{"s3://hidden/.b.csv", "s3://hidden/.checkpoints/a.csv"}, listURLs(t, "-r", "s3://hidden/"))
	})

	t.Run("order and join", func(t *testing.T) {
		putKeys(t, "join", "1", "2", "3")
		stdout, _ := runCommand(t, 0, "s3://join/3\ns3://join/1\n", "job", "submit", "--map", `tr -d '\n'`, "--inputs-from", "-", "s3://join/2")
		id := strings.TrimSpace(stdout)
		assert.Equal(t, "2\n3\n1\n", requireSuccess(t, "job", "cat", id))
		assert.Equal(t, "231", requireSuccess(t, "job", "cat", "--join", "bytes", id))
		assert.Equal(t, "123", requireSuccess(t, "run", "--join", "bytes", "--map", `tr -d '\n'`, "s3://join/"))
	})
}
