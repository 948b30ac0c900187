package operations

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestConsoleFollowsAJobOverHTTPS(t *testing.T) {
	harness.RequireTool(t, "chromium")
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, TLS: true})
	const command = `case $sample in
		good) echo result;;
		bad) seq 400000 >&2; exit 3;;
		verbose) echo "aligning $sample" >&2; sleep 600;;
		silent) sleep 600;;
	esac`
	id, err := c.East.SubmitJob(t.Context(), &api.JobSpec{
		Tasks: "sample\ngood\nbad\nverbose\nsilent\n", Phases: []api.Phase{{Type: api.Map, Command: command}}, Limits: api.Limits{CPU: 0.25},
	})
	require.NoError(t, err)
	b := openBrowser(t, c.Status.Endpoints[devcluster.East][0]+"/_mobula/console")
	b.signIn(c.Status.AccessKey, c.Status.SecretKey)
	b.waitForText("Sign out")
	require.Equal(t, "https:", b.evaluateText("location.protocol"))
	b.openJob(id + "?all=true")
	b.waitForText(`(?s)Running tasks.*task-00002.*aligning verbose.*task-00003.*Tasks.*sample=good.*sample=bad`)
	b.saveScreenshot("running")
	clickDownloadTwice(b)

	b.clickText("a.log", "sample=bad")
	b.waitForText("bytes were not kept")
	require.Equal(t, "true", b.evaluateText(`(() => {
		const tail = document.querySelectorAll(".stream pre")[1], range = document.createRange();
		range.setStart(tail.firstChild, tail.firstChild.length - 7);
		range.setEnd(tail.firstChild, tail.firstChild.length - 1);
		return range.toString() === "400000" && range.getBoundingClientRect().bottom <= tail.getBoundingClientRect().bottom;
	})()`), "the last line must be visible without scrolling")
	b.evaluateText(`window.send = fetch, window.fetch = () => Promise.reject(new Error("cut off"))`)
	b.waitForText("Stale")
	b.evaluateText("window.fetch = send")

	b.openJob(id)
	b.evaluateText("window.confirm = () => true")
	b.clickText("button.cancel", "Cancel")
	b.waitForText(`cancelled\s+Retry`, `Failed or cancelled\s+3`)
	checkDoubleClickRetriesOnce(t, b)
	page, err := c.East.GetJobPage(t.Context(), api.JobQuery{})
	require.NoError(t, err)
	require.Len(t, page.Jobs, 2)
	require.Equal(t, "1", b.evaluateText("downloadCount"))

	b.runSteps(chromedp.EmulateViewport(390, 844))
	b.waitForValue(`[...document.querySelectorAll("header *, .title *")].every((element) => element.getBoundingClientRect().right <= 390)`, "true")
	b.saveScreenshot("narrow")
}

// dispatchClick returns the script for one click of a series, as the browser numbers them.
func dispatchClick(selector string, clickCount int) string {
	return fmt.Sprintf(`document.querySelector(%q).dispatchEvent(new MouseEvent("click", { bubbles: true, detail: %d }))`, selector, clickCount)
}

// clickDownloadTwice counts the downloads in downloadCount. Its second click follows the start of the first one.
func clickDownloadTwice(b *browser) {
	b.evaluateText(`(() => {
		window.downloadCount = 0;
		document.createElement = (tag) => Object.assign(Document.prototype.createElement.call(document, tag), tag === "a" && {
			async click() {
				if (!this.hasAttribute("download")) return HTMLElement.prototype.click.call(this);
				if (++downloadCount > 1) return;
				for (let count = 0; count < 100; count++) await null; // No timer runs between microtasks.
				` + dispatchClick("button.download", 1) + `;
			},
		});
		` + dispatchClick("button.download", 1) + `;
	})()`)
	b.waitForValue("downloadCount > 0", "true")
}

func checkDoubleClickRetriesOnce(t *testing.T, b *browser) {
	// The second click follows the first one's reply, and precedes the change of the view.
	b.evaluateText(`(() => {
		const send = fetch;
		window.retryBodies = [];
		window.fetch = (url, options) => send(url, options).finally(() => url.endsWith("/retry") && retryBodies.push(options.body));
		navigation.addEventListener("currententrychange", async function clickAgain({ navigationType }) {
			if (navigationType !== "push") return;
			navigation.removeEventListener("currententrychange", clickAgain);
			for (let count = 0; count < 100; count++) await null; // runAction returns in a microtask, and hashchange is a task.
			` + dispatchClick("button.retry", 1) + `;
		});
		` + dispatchClick("button.retry", 1) + `;
	})()`)
	b.waitForValue("retryBodies.length", "2")
	require.Equal(t, "1", b.evaluateText("new Set(retryBodies).size"), "both requests must have one token")
	b.waitForText(`a retry of \w+\s+Cancel`)
	require.Equal(t, "false", b.evaluateText(`window.wasAsked = false, window.confirm = () => { wasAsked = true; }, `+dispatchClick("button.cancel", 2)+`, wasAsked`),
		"the second click of a double click has reached the new job's Cancel")
}
