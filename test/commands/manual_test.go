package commands

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// findExample returns the first one-line example in page that contains text.
func findExample(t *testing.T, page, text string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("../..", page))
	require.NoError(t, err)
	example := regexp.MustCompile(`(?m)^    .*` + regexp.QuoteMeta(text) + `.*$`).Find(content)
	require.NotEmpty(t, example, "%s has no example with %q", page, text)
	return string(example)
}

func TestFirstExamplesOfTheManualGiveTheirAnswers(t *testing.T) {
	harness.RequireTool(t, "gawk")
	c, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	runScript := func(script string) string {
		script = `cd "$0"; PATH=$1:$PATH; ` + script
		return c.RunCommand(devcluster.East, "bash", "-ec", script, directory, filepath.Dir(harness.Binary))
	}
	runScript(`mkdir reads; echo GATTACA >motifs.txt
		printf '@r\n%s\n+\nIIIIIII\n' GATTACA CCCCCCC | tee a.fq | gzip >reads/s1_L1.fq.gz
		printf '@r\n%s\n+\nIIIIIII\n' GATTACA GATTACA | gzip >reads/s1_L2.fq.gz
		printf '@r\n%s\n+\nIIIIIII\n' CCCCCCC | gzip >reads/s2_L1.fq.gz`)
	runScript(findExample(t, "README.md", "mobula mb "))
	runScript(findExample(t, "README.md", "mobula cp -r "))
	runScript("mobula cp a.fq s3://runs/a.fq; mobula mb s3://lab; mobula cp -r reads/ s3://lab/reads/")

	for _, example := range []struct{ page, text, expected string }{
		{"README.md", "grep -c GATTACA", "3\n"},
		{"docs/jobs.md", "grep -c GATTACA", "3\n"},
		{"docs/jobs.md", "--asset motifs.txt", "s3://runs/2027/s1_L1.fq.gz\n1\n" +
			"s3://runs/2027/s1_L2.fq.gz\n2\ns3://runs/2027/s2_L1.fq.gz\n0\n"},
		{"docs/jobs.md", "mobula shell -c ", "1\n"},
		{"docs/pipelines.md", "--group-by-key", "s1 4\ns2 1\n"},
	} {
		command := findExample(t, example.page, example.text)
		require.Equal(t, example.expected, runScript(command), command)
	}
}
