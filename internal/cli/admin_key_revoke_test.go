package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestRevocationNamesTheJobsOfItsKeyAndCancelsThemOnRequest(t *testing.T) {
	administrator, leaked, _ := startSharedCluster(t, nodetest.Options{Jobs: true})
	useKey(t, leaked)
	runLine(t, "mb s3://runs")
	putObject(t, "s3://runs/a", "a")
	running := submitMapJob(t, "sleep 600", "s3://runs/a")
	queued := submitMapJob(t, "cat", "--after", running, "s3://runs/a")
	useKey(t, decodeLines[api.UserCredentials](t, runLine(t, "admin key add --json"))[0])
	other := submitMapJob(t, "sleep 600", "s3://runs/a")
	requireStates := func(expected map[string]api.JobState) {
		for id, state := range expected {
			require.Equal(t, state, decodeLines[api.JobStatus](t, runLine(t, "job status --json "+id))[0].State, id)
		}
	}

	_, stderr := runCommand(t, exitSuccess, "", "admin", "key", "revoke", leaked.AccessKey)
	require.Equal(t, "Job "+queued+" continues; --cancel-jobs ends it.\nJob "+running+" continues; --cancel-jobs ends it.\n", stderr)
	requireStates(map[string]api.JobState{running: api.JobRunning, queued: api.JobQueued})

	useKey(t, administrator)
	runLine(t, "admin key revoke --cancel-jobs "+leaked.AccessKey)
	requireFailedTasks(t, running, api.Cancelled, "")
	requireStates(map[string]api.JobState{running: api.JobCancelled, queued: api.JobCancelled, other: api.JobRunning})
	requireRefusal(t, "admin key revoke --cancel-jobs MISTYPED", "does not exist")
}

// A gateway of version 4 records no key in a job.
func TestRevocationFailsIfItCannotCancelAJobThatMayBeTheKeys(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(api.JobList{Jobs: []*api.JobStatus{{ID: "earlier", Owner: "alice", State: api.JobRunning}}})
	}))
	defer gateway.Close()
	t.Setenv("MOBULA_ENDPOINTS", gateway.URL)
	useKey(t, api.UserCredentials{AccessKey: "ADMINISTRATOR", SecretKey: "secret"})
	_, stderr := runCommand(t, exitSuccess, "", "admin", "key", "revoke", "LEAKED")
	require.Contains(t, stderr, "Job earlier of user alice continues")
	requireRefusal(t, "admin key revoke --cancel-jobs LEAKED", "may have submitted the 1 jobs")
}
