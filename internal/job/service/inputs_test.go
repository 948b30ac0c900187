package service_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestSelectionOfInputs(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for name, test := range map[string]func(*fixture){
		"written order": testWrittenOrder, "long list": testOrderOfALongList, "retry and reuse": testOrderOfRetryAndReuse,
		"trailing slash": testKeysWithATrailingSlash, "own published file": testOwnPublishedFile, "own output": testOwnOutput,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, running))
		})
	}
}

// putNames stores objects that each hold their key as a line.
func (f *fixture) putNames(keys ...string) {
	contents := map[string]string{}
	for _, key := range keys {
		contents[key] = key + "\n"
	}
	f.putObjects(contents)
}

func (f *fixture) getURLs(keys ...string) (urls []string) {
	for _, key := range keys {
		urls = append(urls, f.getURL(key))
	}
	return urls
}

// requireOrder checks the order of the results and the outputs of a job that copies the objects of putNames.
func (f *fixture) requireOrder(id string, keys []string) *api.JobStatus {
	status, results := f.waitForEnd(id, api.JobSucceeded)
	var urls []string
	for _, result := range results[:status.InputCount] {
		urls = append(urls, result.Input)
	}
	require.Equal(f, f.getURLs(keys...), urls)
	require.Equal(f, keys, strings.Fields(f.readOutputs(id)))
	return status
}

func testWrittenOrder(f *fixture) {
	expected := strings.Fields("z s3 s2 s1 d/b.x d/c.x d/a y/1 x/1 x/2 m b")
	f.putNames(expected...)
	for _, phases := range [][]api.Phase{{mapPhase("cat")}, {reducePhase("cat", 1)}, {mapPhase("cat"), reducePhase("cat", 1)}} {
		spec := f.newSpec(phases...)
		spec.Inputs = f.getURLs("z", "s{3..1}", "d/*.x", "d/c.x", "d/", "{y,x}/")
		spec.LiteralInputs = f.getURLs("m", "z", "b", "m", "x/1")
		f.requireOrder(f.submitJob(spec), expected)
	}
	spec := f.newSpec(mapPhase(`sed 's/^/key\t/'`), reducePhase("cut -f2", 3))
	spec.Inputs = f.getURLs(expected...)
	require.Equal(f, expected, strings.Fields(f.runJob(spec)), "the order within a partition")
}

// Each shard gets its keys in several entries, and a repeated key in another one than its first.
func testOrderOfALongList(f *fixture) {
	spec := f.newSpec(mapPhase("cat"))
	spec.Inputs = nil
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(20_000) {
		spec.LiteralInputs = append(spec.LiteralInputs, f.getURL(fmt.Sprint(number)))
	}
	expected := spec.LiteralInputs
	for index := range 5000 {
		spec.LiteralInputs = append(spec.LiteralInputs, expected[5000-index])
	}
	_, results := f.waitForEnd(f.submitJob(spec), api.JobFailed)
	require.Len(f, results, len(expected))
	for index, result := range results {
		require.Equal(f, expected[index], result.Input)
	}
}

func testOrderOfRetryAndReuse(f *fixture) {
	f.putNames("a", "b", "c", "new")
	spec := f.newSpec(mapPhase("cat"))
	spec.Inputs = f.getURLs("c", "absent", "b", "a")
	id := f.submitJob(spec)
	f.waitForEnd(id, api.JobFailed)
	id, err := f.jobs.RetryJob(f.Context(), f.user, id, &api.RetryRequest{})
	require.NoError(f, err)
	status, results := f.waitForEnd(id, api.JobFailed)
	require.EqualValues(f, 3, status.ReusedCount)
	require.Equal(f, f.getURL("absent"), results[1].Input)
	require.Equal(f, "c\nb\na\n", f.readOutputs(id))

	keys := []string{"new", "a", "c", "b"}
	spec.Inputs, spec.Reuse = f.getURLs(keys...), id
	require.EqualValues(f, 3, f.requireOrder(f.submitJob(spec), keys).ReusedCount)
}

func testKeysWithATrailingSlash(f *fixture) {
	f.putObjects(map[string]string{"in/": "", "in/a/": "1\n", "in/b": "2\n", "in/c/": "", "in/d/": "3\n"})
	id := f.submitJob(f.newSpec(mapPhase(`echo "${MOBULA_INPUT_FILE##*/} $(cat)"`)))
	f.waitForEnd(id, api.JobSucceeded)
	require.Equal(f, "a 1\nb 2\nd 3\n", f.readOutputs(id))
	require.Equal(f, "1\n2\n3\n", f.runJob(f.newSpec(api.Phase{Type: api.ReduceFiles, Command: `cat "$MOBULA_INPUT_DIR"/*`})))
}

func (f *fixture) requireOwnOutputRejected(spec api.JobSpec, key string) {
	_, err := f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Spec: spec})
	require.ErrorContains(f, err, f.getURL(key))
	require.Equal(f, rpc.Invalid, rpc.GetCode(err))
	_, err = f.jobs.DryRunJob(f.Context(), f.user, &spec)
	require.ErrorContains(f, err, f.getURL(key))
}

func testOwnPublishedFile(f *fixture) {
	f.putNames("in/a.tsv", "in/b.tsv")
	spec := f.newSpec(api.Phase{Type: api.ReduceFiles, Command: `cat "$MOBULA_INPUT_DIR"/*.tsv | tee "$MOBULA_OUTPUT_DIR/merged.tsv"`})
	spec.Inputs, spec.Publish, spec.Overwrite = f.getURLs("in/*.tsv", "absent"), f.getURL("in/"), true
	failedID := f.submitJob(spec)
	f.waitForEnd(failedID, api.JobFailed)
	id, err := f.jobs.RetryJob(f.Context(), f.user, failedID, &api.RetryRequest{AllowPartial: true})
	require.NoError(f, err)
	f.waitForEnd(id, api.JobFailed)
	spec.Output = f.getURL("elsewhere/")
	f.requireOwnOutputRejected(spec, "in/merged.tsv")

	for _, removedID := range []string{id, failedID} {
		require.NoError(f, f.jobs.RemoveJob(f.Context(), f.user, removedID))
	}
	f.waitUntil("the record is a tombstone", func() bool { return f.getRecord(id).Plan.OutputBucket == nil })
	spec.Inputs = f.getURLs("absent", "in/*.tsv")
	f.requireOwnOutputRejected(spec, "in/merged.tsv")

	other := spec
	other.Publish, other.AllowPartial = f.getURL("results/"), true
	f.waitForEnd(f.submitJob(other), api.JobFailed)
	spec.Inputs = f.getURLs("in/m*.tsv")
	require.Equal(f, "in/a.tsv\nin/b.tsv\n", f.runJob(spec), "other arguments may select the file")
}

func testOwnOutput(f *fixture) {
	f.putNames("in/a.txt")
	spec := f.newSpec(mapPhase("cat"))
	spec.Inputs, spec.Output, spec.OutputSuffix = f.getURLs("in/**/*.txt"), f.getURL("in/out/"), ".count"
	for range 2 {
		require.Equal(f, "in/a.txt\n", f.runJob(spec), "the glob does not select the outputs")
	}
	spec.OutputSuffix = ""
	request := &api.SubmitRequest{Token: "token", Spec: spec}
	id, err := f.jobs.SubmitJob(f.Context(), f.user, request)
	require.NoError(f, err)
	f.waitForEnd(id, api.JobSucceeded)
	f.requireOwnOutputRejected(spec, path.Join("in/out", id, f.bucket.Name, "in/a.txt"))
	resentID, err := f.jobs.SubmitJob(f.Context(), f.user, request)
	require.NoError(f, err)
	require.Equal(f, id, resentID)
}
