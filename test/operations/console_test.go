package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// browser is one tab of headless Chromium. If MOBULA_SCREENSHOTS names a directory, it saves screenshots there.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T, url string) *browser {
	path, err := exec.LookPath("chromium")
	require.NoError(t, err)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("explicitly-allowed-ports", "10080"), // The only blocked port that a local gateway can get.
		chromedp.Flag("ignore-certificate-errors", true),   // A test cluster has its own CA.
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-back-forward-cache", false),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(context.Background(), 2*harness.RecoveryTimeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := &browser{t, ctx}
	b.runSteps(chromedp.EmulateViewport(1280, 720), chromedp.Navigate(url))
	return b
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b *browser) evaluateText(expression string) string { return b.evaluateFor(b.t, expression) }

// evaluateFor reports an exception to t. A wait passes its own t, because an element may not exist yet.
func (b *browser) evaluateFor(t require.TestingT, expression string) string {
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(t, err, expression)
	return text
}

// reloadPage waits for the new document itself, because chromedp.Reload can return before that has a body.
func (b *browser) reloadPage() {
	b.t.Helper()
	b.evaluateText("window.isPreviousDocument = true")
	b.runSteps(chromedp.Reload())
	b.waitForValue(`!window.isPreviousDocument && document.readyState === "complete"`, "true")
}

// waitForText waits until the page's visible text matches every pattern.
func (b *browser) waitForText(patterns ...string) {
	b.t.Helper()
	harness.WaitUntil(b.t, func(t *assert.CollectT) {
		text := b.evaluateFor(t, "document.body.innerText")
		for _, pattern := range patterns {
			assert.Regexp(t, pattern, text)
		}
	})
}

func (b *browser) signIn(accessKey, secretKey string) {
	b.runSteps(chromedp.WaitVisible("#sign-in"))
	b.evaluateText(`document.getElementById("sign-in").reset()`)
	b.runSteps(chromedp.SendKeys("#access-key", accessKey), chromedp.SendKeys("#secret-key", secretKey), chromedp.Click("#submit"))
}

func (b *browser) saveScreenshot(name string) {
	if directory := os.Getenv("MOBULA_SCREENSHOTS"); directory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644))
	}
}

func TestConsoleShowsTheClusterAndJobs(t *testing.T) {
	harness.RequireTool(t, "chromium")
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 2})
	credentials, err := c.East.CreateUser(t.Context(), api.User{Name: "alice"})
	require.NoError(t, err)
	alice := c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.West], AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
	require.NoError(t, alice.CreateBucket(t.Context(), "runs"))
	var writers sync.WaitGroup
	for index := range 30 {
		writers.Go(func() {
			key, content := fmt.Sprintf("lane/sample-%02d.vcf", index), "good"
			if index == 7 {
				key, content = "lane/"+injectedMarkup, injectedMarkup
			}
			_, err := alice.PutObject(t.Context(), "runs", key, []byte(content), client.PutOptions{})
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	submitJob := func(submitter *client.Client, command string) string {
		id, err := submitter.SubmitJob(t.Context(), &api.JobSpec{Inputs: []string{"s3://runs/lane/"}, Phases: []api.Phase{{Type: api.Map, Command: command}}})
		require.NoError(t, err)
		return id
	}
	failedJob := submitJob(alice, `grep -q good || { cat "$MOBULA_INPUT_FILE" >&2; exit 2; } # `+injectedMarkup)
	submitJob(alice, `case $MOBULA_INPUT in *-29.vcf) sleep 600;; esac; wc -l`)
	administratorJob := submitJob(c.East, "wc -c")
	writers.Go(func() {
		for t.Context().Err() == nil {
			// This only gives the plots a line.
			_, _ = alice.PutObject(t.Context(), "runs", "load", nil, client.PutOptions{})
			_, _, _ = alice.GetObject(t.Context(), "runs", "load")
		}
	})
	t.Cleanup(writers.Wait)

	b := openBrowser(t, c.Status.Endpoints[devcluster.East][0]+"/_mobula/console")
	b.signIn(credentials.AccessKey, "wrong")
	b.waitForText("the signature does not match")
	b.saveScreenshot("sign-in")

	b.signIn(credentials.AccessKey, credentials.SecretKey)
	b.waitForText(failedJob, `(?s)running.*29 of 30.*failed.*30 of 30`)
	b.saveScreenshot("jobs")
	require.NotRegexp(t, administratorJob+"|Cluster", b.evaluateText("document.body.innerText"))
	b.runSteps(chromedp.Click(`a[href$="` + failedJob + `"]`))
	b.waitForText("NonZeroExit", `Succeeded\s+29`)
	b.saveScreenshot("job")
	require.Equal(t, 3, strings.Count(b.evaluateText("document.body.innerText"), injectedMarkup), "expected in the command, the key and stderr")
	require.Equal(t, "null", b.evaluateText(`document.getElementById("injected")`))

	b.runSteps(chromedp.Click("#sign-out"))
	require.Equal(t, "0", b.evaluateText("sessionStorage.length"))
	b.signIn(c.Status.AccessKey, c.Status.SecretKey)
	b.waitForText("healthy", "17 of 17", `shard-3\s+\w+-metadata-\d`, `Copies to repair\s+0`, `Requests per second\s+[1-9]`, "4 gateways")
	require.NoError(t, c.Kill(t.Context(), "west-storage-2"))
	b.reloadPage()
	b.waitForText("degraded", "16 of 17", `west-storage-2\s+down`)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		assert.Regexp(t, `M[\d.,]+h0L`, b.evaluateFor(t, `document.querySelector("svg path.second").getAttribute("d")`))
	})
	b.saveScreenshot("cluster")
	require.Empty(t, b.evaluateText(`performance.getEntriesByType("resource").map((entry) => entry.name).filter((url) => !url.startsWith(location.origin))`))
}
