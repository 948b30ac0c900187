package operations

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestAdministratorSeesWhoChangedAndUsedWhat(t *testing.T) {
	c, ctx := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, ShardCount: 2}), t.Context()
	runMobula := func(arguments ...string) string { return c.RunCommand(devcluster.East, harness.Binary, arguments...) }
	credentials, err := c.East.CreateUser(ctx, api.User{Name: "alice"})
	require.NoError(t, err)
	alice := c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.West], AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
	require.NoError(t, alice.CreateBucket(ctx, "runs"))
	require.NoError(t, c.East.CreateBucket(ctx, "private"))
	harness.PutObjects(t, alice, map[string][]byte{"a/1": []byte("1"), "a/b/2": []byte("22"), "c/3": []byte("333"), "top": []byte("4444")})

	require.Contains(t, runMobula("ls"), "s3://runs/")
	require.Regexp(t, `4 +10 B +10 B +alice +s3://runs/`, runMobula("du"))
	require.Regexp(t, `(?s)2 +3 B.* s3://runs/a/\n1 +3 B.* s3://runs/c/\n4 +10 B.* s3://runs/\n`, runMobula("du", "s3://runs/"))
	buckets, err := alice.ListBucketUsages(ctx)
	require.NoError(t, err)
	require.Len(t, buckets, 1)

	id, err := alice.SubmitJob(ctx, &api.JobSpec{Inputs: []string{"s3://runs/top"}, Phases: []api.Phase{{Type: api.Map, Command: "(ulimit -t 1; yes >/dev/null) || true"}}})
	require.NoError(t, err)
	status, err := alice.WaitJob(ctx, id, client.WaitOptions{})
	require.NoError(t, err)
	require.InDelta(t, 1.2, status.CPUSeconds, 0.4)
	require.NoError(t, alice.RemoveJob(ctx, id))
	usages, err := c.East.ListCPUUsages(ctx, time.Time{})
	require.NoError(t, err)
	require.Equal(t, []api.CPUUsage{{User: "alice", JobCount: 1, CPUSeconds: status.CPUSeconds}}, usages)
	require.NotContains(t, runMobula("admin", "cpu", "--since", "0s"), "alice")

	_, err = c.East.PutObject(ctx, "runs", "a/1", []byte("replaced"), client.PutOptions{})
	require.NoError(t, err)
	runMobula("rm", "-r", "s3://runs/a/")
	require.Error(t, alice.DeleteObject(ctx, "private", "refused"))
	require.NoError(t, c.Down(ctx))
	c.Restart(devcluster.Options{})
	listChanges := func(arguments ...string) (changes []string) {
		for line := range strings.Lines(runMobula(append([]string{"admin", "audit", "--json"}, arguments...)...)) {
			var record api.AuditRecord
			require.NoError(t, json.Unmarshal([]byte(line), &record))
			changes = append(changes, strings.TrimSpace(record.User+" "+record.Operation+" "+record.Detail))
		}
		return changes
	}
	require.Equal(t, []string{"alice PutObject", "admin PutObject", "admin DeleteObjects"}, listChanges("s3://runs/a/1"))
	require.Len(t, listChanges("-r", "s3://runs/a/"), 5)
	require.Empty(t, listChanges("s3://private/refused"))
	require.Subset(t, listChanges(), []string{`admin POST admin/users admin/users {"name":"alice","administrator":false}`, "alice CreateBucket", "alice DELETE jobs/{id} jobs/" + id})
	_, err = alice.FindAuditRecords(ctx, client.AuditQuery{})
	require.Equal(t, api.CodeAccessDenied, client.GetErrorCode(err))

	require.NoError(t, c.Kill(ctx, "west-gateway-1"))
	output, err := c.NewCommand(devcluster.East, harness.Binary, "admin", "audit").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "gateway west-gateway-1: it does not answer")
}

func TestCreationOfAUsersOwnBucketIsAudited(t *testing.T) {
	c, ctx := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, ShardCount: 1}), t.Context()
	for name, create := range map[string]func(user *client.Client, bucket string){
		"uploader": func(*client.Client, string) {},
		"submitter": func(user *client.Client, bucket string) {
			_, err := user.SubmitJob(ctx, &api.JobSpec{Inputs: []string{"s3://" + bucket + "/absent/"}, Phases: []api.Phase{{Type: api.Map, Command: "cat"}}})
			require.Error(t, err)
		},
	} {
		credentials, err := c.East.CreateUser(ctx, api.User{Name: name})
		require.NoError(t, err)
		user := c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.East], AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
		require.NoError(t, user.CreateBucket(ctx, name))
		create(user, name)
		bucket, err := user.EnsureUserBucket(ctx)
		require.NoError(t, err)
		harness.WaitUntil(t, func(t *assert.CollectT) {
			report, err := c.East.FindAuditRecords(ctx, client.AuditQuery{Bucket: bucket})
			require.NoError(t, err)
			require.NotEmpty(t, report.Records)
			assert.Equal(t, name+" CreateBucket", report.Records[0].User+" "+report.Records[0].Operation)
		})
	}
}
