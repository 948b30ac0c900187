package cli

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func useKey(t *testing.T, key api.UserCredentials) {
	t.Setenv("AWS_ACCESS_KEY_ID", key.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", key.SecretKey)
}

func runLine(t *testing.T, line string) string {
	t.Helper()
	return requireSuccess(t, strings.Fields(line)...)
}

func requireRefusal(t *testing.T, line, expectedText string) {
	t.Helper()
	require.Contains(t, requireFailure(t, 1, strings.Fields(line)...), expectedText)
}

// startSharedCluster uses one gateway, which applies its own changes at once.
func startSharedCluster(t *testing.T, options nodetest.Options) (administrator, alice, bob api.UserCredentials) {
	cluster := startCluster(t, options)
	t.Setenv("MOBULA_ENDPOINTS", cluster.EastURL)
	users := decodeLines[api.UserCredentials](t, runLine(t, "admin user add alice --json")+runLine(t, "admin user add bob --json"))
	return api.UserCredentials{AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey}, users[0], users[1]
}

func TestManagesUsersKeysGroupsAndGrants(t *testing.T) {
	administrator, alice, bob := startSharedCluster(t, nodetest.Options{})
	runLine(t, "admin group add lab alice bob")
	require.Equal(t, []api.Group{{Name: "lab", Members: []string{"alice", "bob"}}}, decodeLines[api.Group](t, runLine(t, "admin group ls --json")))

	useKey(t, alice)
	runLine(t, "mb s3://runs")
	putObject(t, "s3://runs/shared/a", "data")
	requireRefusal(t, "admin grant add s3://runs/shared --group lab", "does not end in a slash")
	requireRefusal(t, "admin grant add s3://runs --user carol", "does not exist")
	runLine(t, "admin grant add s3://runs/shared/ --group lab")
	runLine(t, "admin grant add s3://runs/private/ --user alice --write")
	for _, line := range []string{"admin key add bob", "admin key ls bob", "usage bob", "admin user rm bob", "admin group add lab2",
		"admin group rm lab bob", "admin group rm lab --all", "admin quota ls", "admin quota set alice --storage none"} {
		requireRefusal(t, line, "not an administrator")
	}
	requireRefusal(t, "admin key revoke "+bob.AccessKey, "does not exist")
	requireRefusal(t, "admin key revoke "+alice.AccessKey, "only key")
	rotated := decodeLines[api.UserCredentials](t, runLine(t, "admin key add --json"))[0]
	require.Len(t, decodeLines[api.AccessKey](t, runLine(t, "admin key ls --json")), 2)
	runLine(t, "admin key revoke "+alice.AccessKey)
	requireRefusal(t, "ls", "does not exist")

	useKey(t, bob)
	require.Equal(t, "data", runLine(t, "cat s3://runs/shared/a"))
	requireRefusal(t, "ls s3://runs/", "read s3://runs/shared/")
	requireRefusal(t, "admin grant rm s3://runs/shared/ --group lab", "neither the owner")
	require.Equal(t, []api.Grant{{Bucket: "runs", Prefix: "shared/", Group: "lab", Permission: "read"}}, decodeLines[api.Grant](t, runLine(t, "admin grant ls --json")))

	useKey(t, administrator)
	runLine(t, "admin group rm lab bob")
	useKey(t, bob)
	requireRefusal(t, "cat s3://runs/shared/a", "no grant covers it")

	useKey(t, administrator)
	runLine(t, "admin quota set bob --storage 1KiB --tasks 3")
	runLine(t, "admin quota set bob --tasks none")
	requireRefusal(t, "admin user rm alice", "--transfer-to")
	requireRefusal(t, "admin user rm admin", "no administrator")
	runLine(t, "admin user rm alice --transfer-to bob")
	require.Equal(t, []api.Usage{{User: "bob", Quota: api.Quota{StorageBytes: new(int64(1024))}, TotalBytes: 4, ObjectBytes: 4, ObjectCount: 1}},
		decodeLines[api.Usage](t, runLine(t, "usage bob --json")))
	require.Contains(t, runLine(t, "admin quota ls"), "1.0 KiB")
	require.Empty(t, decodeLines[api.Group](t, runLine(t, "admin group ls --json"))[0].Members)
	require.Len(t, decodeLines[api.Grant](t, runLine(t, "admin grant ls s3://runs --json")), 1)
	runLine(t, "admin group rm lab --all")
	require.Empty(t, runLine(t, "admin grant ls --json"))

	useKey(t, rotated)
	requireRefusal(t, "ls", "does not exist")
	useKey(t, bob)
	runLine(t, "admin grant add s3://runs --user admin")
	runLine(t, "rm s3://runs/shared/a")
	runLine(t, "rb s3://runs")
	runLine(t, "mb s3://runs")
	require.Empty(t, runLine(t, "admin grant ls --json"))
}

func submitMapJob(t *testing.T, command string, arguments ...string) string {
	t.Helper()
	return strings.TrimSpace(requireSuccess(t, append([]string{"job", "submit", "--map", command}, arguments...)...))
}

func requireFailedTasks(t *testing.T, id string, expectedCode api.TaskErrorCode, expectedText string) {
	t.Helper()
	requireFailure(t, 3, "job", "wait", id)
	results := decodeLines[api.TaskResult](t, runLine(t, "job results --json "+id))
	require.NotEmpty(t, results)
	for _, result := range results {
		require.Equal(t, expectedCode, result.Error.Code)
		require.Contains(t, result.Error.Message, expectedText)
	}
}

func TestJobsHaveTheirSubmittersRights(t *testing.T) {
	administrator, alice, bob := startSharedCluster(t, nodetest.Options{Jobs: true})
	useKey(t, alice)
	runLine(t, "mb s3://runs")
	for _, key := range []string{"in/a", "in/b", "in2/a"} {
		putObject(t, "s3://runs/"+key, key)
	}
	runLine(t, "admin grant add s3://runs/in/ --user bob")
	runLine(t, "admin grant add s3://runs/out/ --user bob --write")

	useKey(t, bob)
	for _, arguments := range []string{"s3://runs/in2/a", "s3://runs/in2/absent", "s3://runs/in2/", "s3://runs/in*/a", "s3://runs/**", "--dry-run s3://runs/in2/",
		"--asset s3://runs/in2/a s3://runs/in/", "--output s3://runs/in/ s3://runs/in/"} {
		requireRefusal(t, "run --map cat "+arguments, "may not")
	}
	requireRefusal(t, "run --map cat --sidecar /a=2/a s3://runs/in/a", "no slash")
	requireRefusal(t, "shell s3://runs/in2/a", "may not")
	succeeded := submitMapJob(t, "cat", "--output", "s3://runs/out/", "s3://runs/in/*")
	runLine(t, "job wait "+succeeded)
	require.Equal(t, "in/a\nin/b\n", runLine(t, "job cat "+succeeded))
	statLine := "stat --json s3://runs/out/" + succeeded + "/runs/in/a"
	input := decodeLines[api.ObjectStatus](t, runLine(t, "stat --json s3://runs/in/a"))[0]
	expected := &api.Provenance{JobID: succeeded, Input: "s3://runs/in/a", InputVersion: input.Version, Commands: []string{"cat"}}
	expected.Limits = &api.Limits{CPU: 1, MemoryBytes: 1 << 30, DiskBytes: 8 << 30, TimeoutSeconds: 24 * 3600}
	require.Equal(t, expected, decodeLines[api.ObjectStatus](t, runLine(t, statLine))[0].Provenance)
	running := submitMapJob(t, "sleep 600", "s3://runs/in/a", "s3://runs/in/b")
	connection, err := client.NewFromEnvironment()
	require.NoError(t, err)
	defer connection.Close()
	shell, err := connection.OpenShell(t.Context(), &api.ShellSpec{Input: "s3://runs/in/a", Command: `cat "$MOBULA_INPUT_FILE"; sleep 600`})
	require.NoError(t, err)

	useKey(t, alice)
	expected.Commands, expected.Limits = nil, nil
	require.Equal(t, expected, decodeLines[api.ObjectStatus](t, runLine(t, statLine))[0].Provenance)
	require.Empty(t, runLine(t, "job ls --json"))
	for _, verb := range []string{"status", "results", "cat", "cancel", "retry", "rm"} {
		requireRefusal(t, "job "+verb+" "+running, "does not exist")
	}
	runLine(t, "admin grant rm s3://runs/in/ --user bob")
	runLine(t, "admin grant rm s3://runs/out/ --user bob")
	ofDeletedUser := submitMapJob(t, "sleep 600", "s3://runs/in/")

	useKey(t, bob)
	requireFailedTasks(t, running, api.AccessDenied, "may not read s3://runs/in/")
	_, err = shell.CopyOutput(t.Context(), io.Discard, io.Discard)
	require.ErrorContains(t, err, "may not read")
	requireRefusal(t, "job retry "+running, "may not read")
	requireRefusal(t, "job cat "+succeeded, "may not read")

	useKey(t, administrator)
	requireRefusal(t, "job retry "+running, "user bob may not read")
	runLine(t, "admin user rm alice --transfer-to admin")
	requireFailedTasks(t, ofDeletedUser, api.AccessDenied, "has been deleted")
}

func TestQuotasLimitJobs(t *testing.T) {
	administrator, alice, _ := startSharedCluster(t, nodetest.Options{Jobs: true})
	runLine(t, "admin quota set alice --tasks 0 --storage 10KiB")
	useKey(t, alice)
	runLine(t, "mb s3://runs")
	for index := range 5 {
		putObject(t, "s3://runs/in/"+strconv.Itoa(index), "x")
	}
	var ids []string
	for range 3 {
		ids = append(ids, submitMapJob(t, "echo $(date +%s%N) 1; sleep 0.1; echo $(date +%s%N) -1", "s3://runs/in/"))
	}
	require.Eventually(t, func() bool { return strings.Contains(runLine(t, "job status "+ids[0]), "quota of 0 running tasks") }, time.Minute, 20*time.Millisecond)
	useKey(t, administrator)
	runLine(t, "admin quota set alice --tasks 2")
	var events []string
	for _, id := range ids {
		runLine(t, "job wait "+id)
		events = slices.AppendSeq(events, strings.Lines(runLine(t, "job cat "+id)))
	}
	require.Len(t, events, 30)
	runningCount := 0
	for _, event := range slices.Sorted(slices.Values(events)) {
		change, err := strconv.Atoi(strings.Fields(event)[1])
		require.NoError(t, err)
		runningCount += change
		require.LessOrEqual(t, runningCount, 2)
	}

	useKey(t, alice)
	requireFailedTasks(t, submitMapJob(t, "yes", "s3://runs/in/0"), api.QuotaExceeded, "of a quota of 10 KiB")
	putObject(t, "s3://runs/large", strings.Repeat("x", 8000))
	failed := submitMapJob(t, "head -c 4000 /dev/zero", "s3://runs/in/0")
	requireFailedTasks(t, failed, api.QuotaExceeded, "owner alice")
	runLine(t, "rm s3://runs/large")
	runLine(t, "job wait "+strings.TrimSpace(runLine(t, "job retry "+failed)))
}
