package operations

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func (b *browser) waitForValue(expression, expected string) {
	b.t.Helper()
	harness.WaitUntil(b.t, func(t *assert.CollectT) { assert.Equal(t, expected, b.evaluateFor(t, expression), expression) })
}

func (b *browser) openJob(id string) { b.evaluateText(`location.hash = "#/jobs/` + id + `"`) }

func TestConsoleNavigatesLongListsAndKeepsItsState(t *testing.T) {
	harness.RequireTool(t, "chromium")
	c, ctx := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, ShardCount: 2}), t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, "runs"))
	const input = "s3://runs/two  spaces"
	harness.PutObjects(t, c.East, map[string][]byte{"two  spaces": []byte("line\n")})
	submitJob := func(inputs []string, phases ...api.Phase) string {
		id, err := c.East.SubmitJob(ctx, &api.JobSpec{LiteralInputs: inputs, Phases: phases})
		assert.NoError(t, err)
		return id
	}
	cat := api.Phase{Type: api.Map, Command: "cat"}
	var submissions errgroup.Group
	submissions.SetLimit(16)
	for range 100 {
		submissions.Go(func() error { submitJob([]string{"s3://runs/absent"}, cat); return nil })
	}
	require.NoError(t, submissions.Wait())
	var absent []string
	for index := range 250 {
		absent = append(absent, fmt.Sprintf("s3://runs/absent-%03d", index))
	}
	manyFailures := submitJob(absent, cat)
	failedReducer := submitJob([]string{input}, cat, api.Phase{Type: api.Reduce, Command: "printf '%04000d' 0 >&2\n  exit  3"})
	reducing := submitJob([]string{input}, cat, api.Phase{Type: api.Reduce, Command: "sleep 600"})

	b := openBrowser(t, c.Status.Endpoints[devcluster.East][0]+"/_mobula/console/?utm_source=mail#/jobs")
	b.signIn(c.Status.AccessKey, c.Status.SecretKey)
	b.waitForText("1–100 of 103", "reducing: 0 of 1 reducers", "1 of 1 reducers, 1 failed")
	b.evaluateText("scrollTo(0, 900), document.querySelector('tr:nth-child(20) a').click()")
	b.waitForText("InputNotFound")
	// The click saves the position between the traversal and its hashchange event, as the scroll timer can.
	b.evaluateText(`addEventListener("popstate", () => document.body.click(), { once: true }), history.back()`)
	b.waitForValue("scrollY", "900")
	b.reloadPage()
	b.waitForValue("scrollY", "900")
	b.evaluateText("document.querySelector('a.next').click()")
	b.waitForText("101–103 of 103")
	b.runSteps(chromedp.SendKeys("input.search", "two  sp"))
	b.waitForText("1–2 of 2")
	b.saveScreenshot("search")
	require.Equal(t, "search", b.evaluateText("document.activeElement.className"))

	b.openJob(manyFailures + "?page=3")
	b.waitForText("201–250 of 250", "absent-249", "and 242 more")
	b.runSteps(chromedp.SendKeys("input.search", "absent-17"))
	b.waitForValue("document.querySelectorAll('.failures tbody tr').length", "10")

	b.openJob(failedReducer)
	b.waitForText(`Failed\s+1\s+1 in a reduce phase`, input, ">&2\n  exit  3")
	b.saveScreenshot("failed-reducer")
	width, err := strconv.Atoi(b.evaluateText("document.querySelector('.failures td').offsetWidth"))
	require.NoError(t, err)
	require.Greater(t, width, 300)

	b.openJob(reducing)
	b.waitForText(`reduce\s+current`)
	const getDuration = "document.querySelectorAll('.figure')[3].innerText"
	duration := b.evaluateText("getSelection().selectAllChildren(document.querySelector('.columns .muted')), " + getDuration)
	b.waitForValue(getDuration+" !== "+strconv.Quote(duration), "true")
	require.Equal(t, "Succeeded", b.evaluateText("getSelection()"))

	status, err := c.East.GetJobStatus(ctx, reducing)
	require.NoError(t, err)
	require.NoError(t, c.Partition(ctx, "east:west"))
	require.NoError(t, c.Kill(ctx, status.Scheduler))
	b.evaluateText(`location.hash = "#/jobs?search=sleep"`)
	b.waitForText("waiting", "1 of 1 inputs")
	b.saveScreenshot("waiting")
}

func TestConsoleMarksMissingFiguresAndEndsInvalidSessions(t *testing.T) {
	harness.RequireTool(t, "chromium")
	c, ctx := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, ShardCount: 2}), t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, "runs"))
	credentials, err := c.East.CreateUser(ctx, api.User{Name: "alice"})
	require.NoError(t, err)
	b := openBrowser(t, c.Status.Endpoints[devcluster.East][0]+"/_mobula/console/")
	const isSignedOut = `!document.getElementById("sign-in").hidden && sessionStorage.length === 0 && !document.getElementById("view").hasChildNodes()`

	// The reply to the first of two submissions is held until after the sign-out.
	b.evaluateText(`(() => {
		const send = fetch;
		window.fetch = (...request) => (window.fetch = send, new Promise((resolve) => { window.release = () => send(...request).then(resolve); }));
	})()`)
	b.signIn(credentials.AccessKey, credentials.SecretKey)
	b.waitForValue("typeof release", "function")
	b.runSteps(chromedp.Click("#submit"))
	b.waitForText("There are no jobs")
	b.runSteps(chromedp.Click("#sign-out"))
	b.evaluateText("release().then(() => setTimeout(() => { window.isReleased = true; }, 200))")
	b.waitForValue("window.isReleased", "true")
	require.Equal(t, "true", b.evaluateText(isSignedOut))

	b.signIn(credentials.AccessKey, credentials.SecretKey)
	b.waitForText("There are no jobs")
	c.RunCommand(devcluster.East, harness.Binary, "admin", "user", "rm", "alice")
	b.waitForValue(isSignedOut, "true")

	b.signIn(c.Status.AccessKey, c.Status.SecretKey)
	b.waitForText("healthy")
	require.NoError(t, c.Kill(ctx, devcluster.West))
	writer := c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.East], DisableRetries: true})
	_, err = writer.PutObject(ctx, "runs", "refused", nil, client.PutOptions{})
	require.Error(t, err)
	b.waitForText("gateway missing")
	b.waitForValue(`document.querySelector("svg.plot").lastChild.matches(".bad[d^=M]")`, "true")
	b.saveScreenshot("failing")

	require.NoError(t, c.Kill(ctx, devcluster.East))
	b.waitForText("Stale: the figures below are from")
	require.Equal(t, "stale", b.evaluateText(`document.getElementById("view").className`))
	b.saveScreenshot("stale")
}
