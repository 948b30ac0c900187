package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/test/harness"
)

func TestKnownBugConsoleOmitsRunningTasksAndRetriesTwice(t *testing.T) {
	harness.RequireTool(t, "chromium")
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1})
	id, err := c.East.SubmitJob(t.Context(), &api.JobSpec{
		Tasks:  "sample\nended\nrunning\n",
		Phases: []api.Phase{{Type: api.Map, Command: `[ "$sample" = ended ] || sleep 600`}},
	})
	require.NoError(t, err)
	b := openBrowser(t, c.Status.Endpoints[devcluster.East][0]+"/_mobula/console")
	b.signIn(c.Status.AccessKey, c.Status.SecretKey)
	b.waitForText("Sign out")
	b.openJob(id)
	b.waitForText(`Running\s+[12]`, "sample=ended") // After 5 s, the task has a second attempt.
	isListed := strings.Contains(b.evaluateText("document.body.innerText"), "sample=running")
	testenv.ExpectBugIf(t, "N867", !isListed, "the job's page omits its running task")

	b.evaluateText("window.confirm = () => true")
	b.clickText("button.cancel", "Cancel")
	b.waitForText(`cancelled\s+Retry`)
	// The second click follows the first one's reply, and precedes the change of the view.
	b.evaluateText(`(() => {
		const clickRetry = () => document.querySelector("button.retry").click();
		window.hashChangeCount = 0;
		addEventListener("hashchange", () => window.hashChangeCount++);
		navigation.addEventListener("currententrychange", async function clickAgain({ navigationType }) {
			if (navigationType !== "push") return;
			navigation.removeEventListener("currententrychange", clickAgain);
			for (let count = 0; count < 100; count++) await null; // runAction returns in a microtask, and hashchange is a task.
			clickRetry();
		});
		clickRetry();
	})()`)
	b.waitForValue("window.hashChangeCount", "2")
	page, err := c.East.GetJobPage(t.Context(), api.JobQuery{})
	require.NoError(t, err)
	testenv.ExpectBugIf(t, "N866", len(page.Jobs) > 2, "a double click has started %d retries", len(page.Jobs)-1)
}
