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

func TestConsoleShowsNothingFromAnEarlierState(t *testing.T) {
	harness.RequireTool(t, "chromium")
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, ShardCount: 2})
	require.NoError(t, c.East.CreateBucket(t.Context(), "runs"))
	var absent []string
	for index := range 150 {
		absent = append(absent, fmt.Sprintf("s3://runs/absent-%03d", index))
	}
	harness.PutObjects(t, c.East, map[string][]byte{"present": nil})
	id, err := c.East.SubmitJob(t.Context(), &api.JobSpec{
		LiteralInputs: append(absent, "s3://runs/present"), Phases: []api.Phase{{Type: api.Map, Command: "cat"}, {Type: api.Map, Command: "sleep 600"}},
	})
	require.NoError(t, err)
	b := openBrowser(t, c.Status.Endpoints[devcluster.East][0]+"/_mobula/console/#/jobs/"+id)

	// The browser's clock is ahead, and the first 20 inputs seem to fail only once isHeld is cleared.
	b.evaluateText(`(() => {
		const send = fetch, RealDate = Date, readClock = () => RealDate.now() + 600_000;
		window.Date = class extends RealDate { static now = readClock; constructor(value = readClock()) { super(value); } };
		window.isHeld = true;
		window.fetch = async (url, options) => {
			const wasHeld = isHeld, response = await send(url, options), text = await response.text();
			return new Response(wasHeld ? text.replace('"failed_count":150', '"failed_count":130').replace(/^{"result".*absent-0[01].*\n/gm, "") : text, response);
		};
	})()`)
	b.signIn(c.Status.AccessKey, c.Status.SecretKey)
	const firstFailure = "document.querySelector('.failures code').innerText"
	b.waitForText("1–100 of 130", `current\s+sleep 600`, `Duration\s+(\d min )?[\d.]+ s`)
	b.waitForValue(firstFailure, absent[20])
	b.evaluateText("isHeld = false")
	b.waitForValue(firstFailure, absent[0])

	b.evaluateText(`window.isCachedDocument = true, setTimeout(() => location.search = "?second")`)
	b.waitForValue(`!window.isCachedDocument && document.readyState === "complete"`, "true")
	b.waitForText(id)
	b.runSteps(chromedp.Click("#sign-out"))
	b.evaluateText("setTimeout(() => history.back())")
	b.waitForValue(`location.hash`, "#/jobs/"+id)
	b.waitForValue(`!document.getElementById("sign-in").hidden && sessionStorage.length === 0 && !document.getElementById("view").hasChildNodes()`, "true")
}
