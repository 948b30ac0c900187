package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/test/harness"
)

const (
	bucket                  = harness.Bucket
	versionedBucket         = "versioned"
	minPartSize             = 5 << 20
	jobInputCount           = 12
	failedJobTimeoutSeconds = 3
	// jobCommand copies its input and appends a line that differs between attempts. The last input takes 4 s.
	jobCommand = `case "$MOBULA_INPUT" in *11) sleep 4;; esac; cat; echo "attempt $RANDOM$RANDOM"`
)

// contents is what the release has confirmed.
type contents struct {
	*harness.Cluster
	t       *testing.T
	objects map[string][]byte
	// versions maps each version ID of versionedBucket's key to its bytes.
	versions   map[string][]byte
	openUpload client.MultipartUpload
	firstPart  client.Part
	reader     *api.UserCredentials

	succeededJob, failedJob, runningJob string
	// resultsBeforeUpgrade holds the committed outputs' bytes of the failed and the running job, by job and input.
	resultsBeforeUpgrade map[string]map[string][]byte
}

func collect[T any](t *testing.T, sequence iter.Seq2[T, error]) (values []T) {
	for value, err := range sequence {
		require.NoError(t, err)
		values = append(values, value)
	}
	return values
}

func (c *contents) startUpload(key string) (client.MultipartUpload, client.Part) {
	upload, err := c.East.CreateMultipartUpload(c.t.Context(), bucket, key, client.PutOptions{})
	require.NoError(c.t, err)
	part, err := c.East.UploadPart(c.t.Context(), upload, 1, harness.GenerateBytes(len(key), minPartSize))
	require.NoError(c.t, err)
	return upload, part
}

func (c *contents) completeUpload(upload client.MultipartUpload, first client.Part) {
	last, err := c.West.UploadPart(c.t.Context(), upload, 2, []byte("last part"))
	require.NoError(c.t, err)
	_, err = c.West.CompleteMultipartUpload(c.t.Context(), upload, []client.Part{first, last}, client.PutOptions{})
	require.NoError(c.t, err)
	c.objects[upload.Key] = append(harness.GenerateBytes(len(upload.Key), minPartSize), "last part"...)
}

func (c *contents) writeObjects() {
	t, ctx := c.t, c.t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	for _, size := range []int{0, 1, 200, 4096, 1 << 20, 1<<20 + 1, 3 << 20} {
		c.objects[fmt.Sprint("sizes/", size)] = harness.GenerateBytes(size, size)
	}
	c.objects["keys/ü +%\"<&>"], c.objects["overwritten"], c.objects["deleted"] = []byte("escaped"), []byte("first"), []byte("deleted")
	harness.PutObjects(t, c.East, c.objects)
	c.objects["overwritten"] = []byte("second")
	harness.PutObjects(t, c.West, map[string][]byte{"overwritten": c.objects["overwritten"]})
	require.NoError(t, c.East.DeleteObject(ctx, bucket, "deleted"))
	delete(c.objects, "deleted")
	require.NoError(t, c.East.CopyObject(ctx, bucket, "sizes/3145728", bucket, "copied"))
	c.objects["copied"] = c.objects["sizes/3145728"]
	c.completeUpload(c.startUpload("multipart"))
	aborted, _ := c.startUpload("aborted")
	require.NoError(t, c.East.AbortMultipartUpload(ctx, aborted))
	c.openUpload, c.firstPart = c.startUpload("open-upload")
}

func (c *contents) writeVersions() {
	t, ctx := c.t, c.t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, versionedBucket))
	for number := range 4 {
		if number == 1 {
			require.NoError(t, c.East.SetVersioning(ctx, versionedBucket, client.VersioningEnabled))
		}
		data := fmt.Append(nil, "version ", number)
		_, err := c.East.PutObject(ctx, versionedBucket, "key", data, client.PutOptions{})
		require.NoError(t, err)
		latest := collect(t, c.East.ListVersions(ctx, versionedBucket, client.ListOptions{}))[0].VersionID
		if c.versions[latest] = data; number == 2 {
			require.NoError(t, c.East.DeleteVersion(ctx, versionedBucket, "key", latest))
			delete(c.versions, latest)
		}
	}
	require.NoError(t, c.East.DeleteObject(ctx, versionedBucket, "key"))
}

func (c *contents) writeUsers() {
	t, ctx := c.t, c.t.Context()
	var err error
	c.reader, err = c.East.CreateUser(ctx, api.User{Name: "reader"})
	require.NoError(t, err)
	revoked, err := c.East.AddAccessKey(ctx, "reader")
	require.NoError(t, err)
	require.NoError(t, c.East.RevokeAccessKey(ctx, revoked.AccessKey))
	require.NoError(t, c.East.CreateGroup(ctx, "lab"))
	require.NoError(t, c.East.AddGroupMember(ctx, "lab", "reader"))
	require.NoError(t, c.East.PutGrant(ctx, api.Grant{Bucket: bucket, Prefix: "sizes/", Group: "lab", Permission: api.PermissionRead}))
	_, err = c.East.SetQuota(ctx, "reader", api.Quota{StorageBytes: new(int64(1 << 30))})
	require.NoError(t, err)
}

func generateJobInputs(name, content string) map[string][]byte {
	inputs := map[string][]byte{}
	for index := range jobInputCount {
		inputs[fmt.Sprintf("%s/%02d", name, index)] = fmt.Appendf(nil, "%s %02d\n", content, index)
	}
	return inputs
}

// submitJob overwrites the inputs after the submission, so that only the job's pins keep them.
func (c *contents) submitJob(name string, limits api.Limits, laterPhases ...api.Phase) string {
	harness.PutObjects(c.t, c.East, generateJobInputs(name, "pinned"))
	id, err := c.East.SubmitJob(c.t.Context(), &api.JobSpec{
		Phases: append([]api.Phase{{Type: api.Map, Command: jobCommand}}, laterPhases...), Limits: limits,
		Inputs: []string{"s3://runs/" + name + "/*"}, Output: "s3://runs/outputs/",
	})
	require.NoError(c.t, err)
	harness.PutObjects(c.t, c.East, generateJobInputs(name, "overwritten"))
	return id
}

func (c *contents) waitForJob(id string, expected api.JobState) {
	ctx, cancel := context.WithTimeout(c.t.Context(), harness.RecoveryTimeout)
	defer cancel()
	status, err := c.East.WaitJob(ctx, id, client.WaitOptions{})
	require.NoError(c.t, err)
	require.Equal(c.t, expected, status.State, "%+v", status)
}

func (c *contents) listResults(id string) (results []api.TaskResult) {
	require.NoError(c.t, c.East.ScanJobResults(c.t.Context(), id, false, func(result *api.TaskResult) error {
		results = append(results, *result)
		return nil
	}))
	return results
}

// readOutputs returns the bytes of the committed map outputs, by input.
func (c *contents) readOutputs(id string) map[string][]byte {
	outputs := map[string][]byte{}
	for _, result := range c.listResults(id) {
		if outputBucket, key, err := client.ParseURL(result.Output); err == nil && result.Input != "" {
			outputs[result.Input], _, err = c.East.GetObject(c.t.Context(), outputBucket, key)
			require.NoError(c.t, err)
		}
	}
	return outputs
}

func writeContents(t *testing.T, cluster *harness.Cluster) *contents {
	c := &contents{Cluster: cluster, t: t, objects: map[string][]byte{}, versions: map[string][]byte{}, resultsBeforeUpgrade: map[string]map[string][]byte{}}
	c.writeObjects()
	c.succeededJob, c.failedJob = c.submitJob("succeeded", api.Limits{}), c.submitJob("failed", api.Limits{TimeoutSeconds: failedJobTimeoutSeconds})
	reducedJob := c.submitJob("reduced", api.Limits{}, api.Phase{Type: api.Reduce, Command: "sort", ReducerCount: 2})
	c.writeVersions()
	c.writeUsers()
	c.waitForJob(c.succeededJob, api.JobSucceeded)
	c.waitForJob(reducedJob, api.JobSucceeded)
	c.waitForJob(c.failedJob, api.JobFailed)
	c.resultsBeforeUpgrade[c.failedJob] = c.readOutputs(c.failedJob)
	require.NotEmpty(t, c.resultsBeforeUpgrade[c.failedJob])
	return c
}

// startRunningJob returns when the job has committed some outputs and not all.
func (c *contents) startRunningJob() {
	c.runningJob = c.submitJob("running", api.Limits{})
	harness.WaitUntil(c.t, func(t *assert.CollectT) {
		status, err := c.East.GetJobStatus(c.t.Context(), c.runningJob)
		require.NoError(t, err)
		assert.Positive(t, status.SucceededCount)
	})
	c.resultsBeforeUpgrade[c.runningJob] = c.readOutputs(c.runningJob)
}

// description is everything that the API tells about the finished contents. An upgrade must not change it.
type description struct {
	Buckets  []client.BucketInfo
	Listing  []client.ObjectInfo
	Records  map[string]*api.ObjectStatus
	Versions []client.VersionInfo
	Users    []api.User
	Keys     []api.AccessKey
	Groups   []api.Group
	Grants   []api.Grant
	Quota    api.Quota
	Jobs     map[string]jobDescription
}

type jobDescription struct {
	State                                   api.JobState
	InputCount, SucceededCount, FailedCount int64
	Phases                                  []api.Phase
	Results                                 []api.TaskResult
	Output                                  string
}

// describe leaves out the running job and the writes in flight, whose keys contain "running".
func (c *contents) describe() (d description) {
	t, ctx := c.t, c.t.Context()
	var errs [7]error
	d.Buckets, errs[0] = c.West.ListBuckets(ctx)
	d.Users, errs[1] = c.West.ListUsers(ctx)
	d.Keys, errs[2] = c.West.ListAccessKeys(ctx, "reader")
	d.Groups, errs[3] = c.West.ListGroups(ctx)
	d.Grants, errs[4] = c.West.ListGrants(ctx, bucket)
	usage, err := c.West.GetUsage(ctx, "reader")
	require.NoError(t, err)
	jobs, err := c.West.ListJobs(ctx)
	require.NoError(t, err)
	require.Zero(t, errs)
	d.Quota, d.Records, d.Jobs = usage.Quota, map[string]*api.ObjectStatus{}, map[string]jobDescription{}
	d.Versions = collect(t, c.West.ListVersions(ctx, versionedBucket, client.ListOptions{}))
	d.Listing = slices.DeleteFunc(collect(t, c.West.ListObjects(ctx, bucket, client.ListOptions{})), func(entry client.ObjectInfo) bool {
		return strings.Contains(entry.Key, "running")
	})
	for index, entry := range d.Listing {
		// Version 1 listed milliseconds, which the records below still compare.
		d.Listing[index].ModifiedAt = entry.ModifiedAt.Truncate(time.Second)
		d.Records[entry.Key], err = c.West.StatObject(ctx, bucket, entry.Key)
		require.NoError(t, err)
		if provenance := d.Records[entry.Key].Provenance; provenance != nil {
			// Version 1 stored the limits in the job, but did not report them here.
			if provenance.Limits != nil {
				require.Equal(t, provenance.JobID == c.failedJob, provenance.Limits.TimeoutSeconds == failedJobTimeoutSeconds, "%+v", provenance.Limits)
			}
			provenance.Limits = nil
		}
		slices.SortFunc(d.Records[entry.Key].Copies, func(a, b api.Copy) int { return strings.Compare(a.Node, b.Node) })
	}
	for _, job := range jobs {
		if job.ID == c.runningJob {
			continue
		}
		var output bytes.Buffer
		if job.State == api.JobSucceeded {
			require.NoError(t, c.West.WriteJobOutputs(ctx, job.ID, &output))
		}
		d.Jobs[job.ID] = jobDescription{job.State, job.InputCount, job.SucceededCount, job.FailedCount, job.Phases, c.listResults(job.ID), output.String()}
	}
	return d
}

func (c *contents) requireVersions() {
	for versionID, expected := range c.versions {
		require.NoError(c.t, c.East.CopyVersion(c.t.Context(), versionedBucket, "key", versionID, bucket, "restored"))
		harness.RequireObjects(c.t, c.West, map[string][]byte{"restored": expected})
	}
}

func (c *contents) requireGrants() {
	reader := c.NewClient(client.Config{Endpoints: c.Status.Endpoints[west], AccessKey: c.reader.AccessKey, SecretKey: c.reader.SecretKey})
	harness.RequireObjects(c.t, reader, map[string][]byte{"sizes/200": c.objects["sizes/200"]})
	_, _, err := reader.GetObject(c.t.Context(), bucket, "overwritten")
	require.Equal(c.t, "AccessDenied", client.GetErrorCode(err))
}

// requireJobOutputs checks that job id succeeds over the pinned inputs, and keeps the outputs that the release committed for it.
func (c *contents) requireJobOutputs(id string) {
	c.waitForJob(id, api.JobSucceeded)
	outputs := c.readOutputs(id)
	require.Len(c.t, outputs, jobInputCount)
	for input, output := range outputs {
		require.Regexp(c.t, "^pinned "+input[len(input)-2:]+`\nattempt \d+\n$`, string(output))
	}
	for input, expected := range c.resultsBeforeUpgrade[id] {
		require.Equal(c.t, string(expected), string(outputs[input]))
	}
}

// requireRerunOutputs checks that the retry of the release's job originalID has run every input again, and has left the
// outputs of originalID unchanged.
func (c *contents) requireRerunOutputs(retryID, originalID string) {
	c.requireJobOutputs(retryID)
	status, err := c.East.GetJobStatus(c.t.Context(), retryID)
	require.NoError(c.t, err)
	require.Zero(c.t, status.ReusedCount)
	for _, result := range c.listResults(retryID) {
		require.False(c.t, result.Reused, result.Input)
		outputBucket, key, err := client.ParseURL(result.Output)
		require.NoError(c.t, err)
		record, err := c.East.StatObject(c.t.Context(), outputBucket, key)
		require.NoError(c.t, err)
		require.Equal(c.t, retryID, record.Provenance.JobID, result.Output)
	}
	outputs := c.readOutputs(retryID)
	for input, earlierOutput := range c.resultsBeforeUpgrade[originalID] {
		require.NotEqual(c.t, string(earlierOutput), string(outputs[input]), "each attempt writes another number")
	}
	require.Equal(c.t, c.resultsBeforeUpgrade[originalID], c.readOutputs(originalID))
}
