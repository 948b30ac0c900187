package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	devtools "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

const injectedMarkup = `<img id=injected src=x onerror=alert(1)>`

// gzipLabeler stores objects with a Content-Encoding, which a browser would decode.
type gzipLabeler struct{ http.RoundTripper }

func (l gzipLabeler) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, ".html") {
		request.Header.Set("Content-Encoding", "gzip")
	}
	return l.RoundTripper.RoundTrip(request)
}

// clickText clicks the first element of selector whose text, or whose row's text, contains text.
func (b *browser) clickText(selector, text string) {
	b.t.Helper()
	harness.WaitUntil(b.t, func(t *assert.CollectT) {
		b.evaluateFor(t, fmt.Sprintf(`[...document.querySelectorAll(%q)]
			.find((element) => (element.closest("tr") ?? element).textContent.includes(%q)).click()`, selector, text))
	})
}

// requireDownload clicks the download button in the row of text, and returns the name of the saved file.
func (b *browser) requireDownload(text, expectedContent string) (name string) {
	b.t.Helper()
	directory := b.t.TempDir()
	_, err := chromedp.Call(b.ctx, devtools.SetDownloadBehavior, devtools.SetDownloadBehaviorParams{
		Behavior: devtools.SetDownloadBehaviorBehaviorAllow, DownloadPath: directory,
	})
	require.NoError(b.t, err)
	b.clickText("button.download", text)
	harness.WaitUntil(b.t, func(t *assert.CollectT) {
		files, _ := os.ReadDir(directory)
		require.Len(t, files, 1, b.evaluateFor(t, `document.getElementById("action-error").textContent`))
		name = files[0].Name()
		require.NotRegexp(t, `\.crdownload$|^\.org\.chromium`, name)
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expectedContent, string(content))
	})
	return name
}

func (b *browser) requireNoInjection() {
	b.t.Helper()
	require.Contains(b.t, b.evaluateText("document.body.innerText"), injectedMarkup)
	require.Equal(b.t, "null", b.evaluateText(`document.getElementById("injected")`))
}

func TestConsoleServesAnOrdinaryUser(t *testing.T) {
	harness.RequireTool(t, "chromium")
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1})
	credentials, err := c.East.CreateUser(t.Context(), api.User{Name: "alice"})
	require.NoError(t, err)
	endpoint := c.Status.Endpoints[devcluster.East][0]
	alice := c.NewClient(client.Config{
		Endpoints: []string{endpoint}, AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey,
		WrapTransport: func(transport http.RoundTripper) http.RoundTripper { return gzipLabeler{transport} },
	})
	b := openBrowser(t, endpoint+"/_mobula/console/")
	b.signIn(credentials.AccessKey, credentials.SecretKey)
	b.waitForText("There are no jobs")
	checkObjectViews(t, b, c.East, alice)
	checkJobActions(t, b, alice, endpoint)
}

func checkObjectViews(t *testing.T, b *browser, administrator, alice *client.Client) {
	ctx := t.Context()
	require.NoError(t, alice.CreateBucket(ctx, "runs"))
	require.NoError(t, administrator.CreateBucket(ctx, "reference"))
	require.NoError(t, administrator.PutGrant(ctx, api.Grant{Bucket: "reference", Prefix: "hg38/", User: "alice", Permission: "read"}))
	_, err := administrator.SetQuota(ctx, "alice", api.Quota{StorageBytes: new(int64(1 << 30))})
	require.NoError(t, err)
	_, err = administrator.PutObject(ctx, "reference", "hg38/genome.fa", []byte(">chr1"), client.PutOptions{})
	require.NoError(t, err)
	const prefix, page = "odd +%&?#é'()/", `<script>sessionStorage.clear()</script>`
	contents := map[string]string{
		"page.html": page, "removed": "", injectedMarkup: "markup",
		prefix + "a b+c%41.txt": "odd", prefix + "../page.html": "dots",
	}
	for index := range 120 {
		contents[fmt.Sprintf("many/%03d", index)] = strconv.Itoa(index)
	}
	var writers errgroup.Group
	for key, content := range contents {
		writers.Go(func() error {
			_, err := alice.PutObject(ctx, "runs", key, []byte(content), client.PutOptions{ContentType: "text/html"})
			return err
		})
	}
	require.NoError(t, writers.Wait())

	b.runSteps(chromedp.Click("#buckets-link"))
	b.waitForText("of a quota of 1 GiB", `runs\s+alice\s+125`, `reference/hg38/\s+read`)
	b.saveScreenshot("buckets")
	b.clickText("#view a", "reference/hg38/")
	require.Equal(t, "genome.fa", b.requireDownload("genome.fa", ">chr1"))
	b.clickText(".breadcrumbs a", "reference/")
	b.waitForText("(?i)grant")

	b.runSteps(chromedp.Click("#buckets-link"))
	b.clickText("td a", "runs")
	require.Equal(t, "page.html", b.requireDownload("page.html", page))
	b.requireNoInjection()
	b.saveScreenshot("objects")
	require.Equal(t, "1", b.evaluateText("sessionStorage.length"))
	require.NoError(t, alice.DeleteObject(ctx, "runs", "removed"))
	// A refresh may already have dropped that row.
	b.evaluateText(`(() => {
		const button = document.querySelector("button.download");
		button.dataset.values = '["runs", "removed"]';
		button.click();
	})()`)
	b.waitForText("Could not download: key does not exist")

	b.clickText("td a", prefix)
	require.Equal(t, "a b+c%41.txt", b.requireDownload("a b+c", "odd"))
	b.clickText("td a", "../")
	b.requireDownload("page.html", "dots")

	b.clickText(".breadcrumbs a", "runs/")
	b.clickText("td a", "many/")
	b.clickText("a.next", "Next")
	b.waitForValue(`[...document.querySelectorAll("td code")].map((code) => code.textContent).join().slice(0, 7)`, "100,101")
	b.runSteps(chromedp.SendKeys("input.search", "05"))
	b.waitForValue(`document.querySelectorAll("button.download").length`, "10")
	b.requireDownload("057", "57")
}

func checkJobActions(t *testing.T, b *browser, alice *client.Client, endpoint string) {
	const command = `case $sample in
		good) echo "result of $sample";;
		slow) sleep 600;;
		*) echo "printed $sample"; { echo "first $sample"; seq 400000; } >&2; exit 3;;
	esac`
	id, err := alice.SubmitJob(t.Context(), &api.JobSpec{
		Tasks: "sample\ngood\n" + injectedMarkup + "\nslow\n", Phases: []api.Phase{{Type: api.Map, Command: command}},
	})
	require.NoError(t, err)
	b.evaluateText(`location.hash = "#/jobs/` + id + `"`)
	b.clickText("a.log", "sample="+injectedMarkup)
	b.waitForText(`stderr\s+2.6 MiB\s+first <img`, `bytes were not kept`, `400000\s+stdout\s+\d+ B\s+printed <img`)
	b.requireNoInjection()
	b.saveScreenshot("log")
	b.clickText("h1 a", id)
	b.clickText("a.filter", "All tasks")
	b.requireDownload("sample=good", "result of good\n")
	b.requireNoInjection()
	b.saveScreenshot("tasks")

	// A form of another site can send all that the browser keeps for the gateway, which is no signature.
	status := b.evaluateText(`(() => {
		const request = new XMLHttpRequest();
		request.open("POST", "` + endpoint + `/_mobula/v1/jobs/` + id + `/cancel", false);
		request.send();
		return request.status + document.cookie;
	})()`)
	require.Equal(t, "403", status)
	b.evaluateText("window.confirm = () => false")
	b.clickText("button.cancel", "Cancel")
	job, err := alice.GetJobStatus(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, api.JobRunning, job.State)

	b.evaluateText("window.confirm = () => true")
	b.clickText("button.cancel", "Cancel")
	b.waitForText(`cancelled\s+Retry`)
	b.evaluateText(`[1, 2].forEach(() => document.querySelector("button.retry").click())`)
	b.waitForText(`a retry of `+id, `Succeeded\s+1`)
	jobs, err := alice.GetJobPage(t.Context(), api.JobQuery{})
	require.NoError(t, err)
	require.Len(t, jobs.Jobs, 2)
	b.clickText("button.cancel", "Cancel")
	b.waitForText(`cancelled\s+a retry of`)
}
