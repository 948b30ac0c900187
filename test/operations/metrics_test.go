package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

var (
	alertsPath        = filepath.Join(repositoryRoot, "packaging", "alerts.yml")
	metricNamePattern = regexp.MustCompile(`\b(mobula|process)_[a-z_]+`)
)

// scrapeCluster returns the concatenated metrics of all nodes.
func scrapeCluster(c *harness.Cluster) string {
	var text strings.Builder
	for _, node := range c.Status.Nodes {
		_, body := harness.FetchText("http://" + node.MetricsAddress + "/metrics")
		text.WriteString(body)
	}
	return text.String()
}

// sumSeries adds the samples whose line starts with prefix.
func sumSeries(metrics, prefix string) (sum float64) {
	for line := range strings.Lines(metrics) {
		if strings.HasPrefix(line, prefix) {
			value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			sum += value
		}
	}
	return sum
}

func TestMetricsAndLogsDescribeTheCluster(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, NodeArguments: []string{"--log-format=json"}})
	require.NoError(t, c.East.CreateBucket(t.Context(), "runs"))
	for index := range 7 {
		_, err := c.West.PutObject(t.Context(), "runs", strconv.Itoa(index), make([]byte, 100_000), client.PutOptions{})
		require.NoError(t, err)
	}
	_, _, err := c.East.GetObject(t.Context(), "runs", "absent")
	require.Error(t, err)
	c.RunCommand(devcluster.East, harness.Binary, "job", "submit", "--map", "sleep 600", "s3://runs/1")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		metrics := scrapeCluster(c)
		for prefix, expected := range map[string]float64{
			`mobula_http_requests_total{api="s3",operation="PutObject",status="200"}`:    7,
			`mobula_http_requests_total{api="s3",operation="GetObject",status="404"}`:    1,
			`mobula_http_requests_total{api="json",operation="POST jobs",status="200"}`:  1,
			`mobula_http_request_duration_seconds_count{api="s3",operation="PutObject"}`: 7,
			`mobula_raft_is_leader{`: 5, `mobula_jobs_running`: 1, `mobula_tasks_running`: 1, `mobula_node_info`: float64(len(c.Status.Nodes)),
		} {
			assert.Equal(t, expected, sumSeries(metrics, prefix), prefix)
		}
		for _, prefix := range []string{`mobula_fsync_duration_seconds_count{store="blob"}`, `mobula_fsync_duration_seconds_count{store="raft"}`, `mobula_storage_copies`} {
			assert.GreaterOrEqual(t, sumSeries(metrics, prefix), 14.0, prefix)
		}
	})

	metrics, manual := scrapeCluster(c), readFile(t, filepath.Join(repositoryRoot, "docs", "operations.md"))
	for _, name := range metricNamePattern.FindAllString(readFile(t, alertsPath), -1) {
		assert.True(t, strings.Contains(metrics, "\n"+name+" ") || strings.Contains(metrics, "\n"+name+"{"), "no node exports %s", name)
	}
	for _, match := range regexp.MustCompile(`# TYPE (mobula_\w+)`).FindAllStringSubmatch(metrics, -1) {
		require.True(t, strings.Contains(manual, "`"+match[1]+"`"), "docs/operations.md omits %s", match[1])
	}

	status, body := harness.FetchText(c.Status.Endpoints[devcluster.East][0] + "/runs/1")
	require.Equal(t, 403, status)
	requestID := regexp.MustCompile(`<RequestId>(\w+)<`).FindStringSubmatch(body)[1]
	require.Contains(t, readFile(t, c.GetLogPath("east-gateway-1")), `"request_id":"`+requestID+`"`)
}

func TestAlertRulesAreValid(t *testing.T) {
	harness.RequireTool(t, "promtool")
	output, err := exec.CommandContext(t.Context(), "promtool", "check", "rules", alertsPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}
