package service_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

func (f *fixture) readRange(key string, offset, length int64) string {
	_, reader, err := f.objects.OpenVersion(f.Context(), f.bucket, key, "", func(*metadatapb.Object) (int64, int64, error) { return offset, length, nil })
	require.NoError(f, err)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	require.NoError(f, err)
	return string(data)
}

func TestOutputsOnBothSidesOfTheInlineLimitAreOrdinaryObjects(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 2)
	for _, versioning := range []clusterpb.Versioning{clusterpb.Versioning_VERSIONING_NEVER_ENABLED, clusterpb.Versioning_VERSIONING_ENABLED} {
		f := newFixture(t, running)
		contents, concatenation := map[string]string{}, ""
		for _, size := range []int{0, 1, blobpb.MaxInlineSize, blobpb.MaxInlineSize + 1, 100_000} {
			contents[fmt.Sprintf("in/%06d", size)] = strings.Repeat("0123456789", size)[:size]
			concatenation += contents[fmt.Sprintf("in/%06d", size)]
		}
		f.putObjects(contents)
		if versioning == clusterpb.Versioning_VERSIONING_ENABLED {
			require.NoError(t, f.objects.SetVersioning(t.Context(), f.bucket, versioning))
		}
		id := f.submitJob(f.newSpec(mapPhase("cat")))
		f.waitForEnd(id, api.JobSucceeded)
		for _, phase := range []api.Phase{mapPhase("cat"), reducePhase("tr -d '\n'", 1), reducePhase("tr -d '\n'", 2)} {
			spec := api.JobSpec{Phases: []api.Phase{phase}, Inputs: []string{f.getURL("out/" + id + "/")}, Join: api.JoinBytes}
			require.Len(t, f.runJob(spec), len(concatenation))
		}
		for inputKey, content := range contents {
			f.requireOrdinaryOutput(inputKey, "out/"+id+"/"+f.bucket.Name+"/"+inputKey, content)
		}
	}
	checker := maintenance.Checker{Objects: running.GetGateway("east").Objects, Verify: true}
	checker.Report = func(problem *api.FsckProblem) error { return fmt.Errorf("%+v", problem) }
	require.NoError(t, checker.CheckRecords(t.Context()))
}

// requireOrdinaryOutput checks an output that equals its input, copies it below copy/ and deletes it.
func (f *fixture) requireOrdinaryOutput(inputKey, key, content string) {
	input, output, size := f.getObject(inputKey), f.getObject(key), int64(len(content))
	require.Equal(f, size <= blobpb.MaxInlineSize, output.Blob.IsInline())
	require.Equal(f, []any{key, input.FormatETag(), input.Blob.Checksum}, []any{output.Key, output.FormatETag(), output.Blob.Checksum})
	url, version := output.DescribeInput()
	require.Equal(f, []string{f.getURL(inputKey), input.FormatVersion()}, []string{url, version})
	require.Equal(f, content[size/2:], f.readRange(key, size/2, size-size/2))
	var sites []string
	for _, node := range f.objects.ListConfirmedCopies(f.Context(), f.objects.Member.GetMap().GetBucketByID(f.bucket.Id), output) {
		sites = append(sites, node.Site)
	}
	require.ElementsMatch(f, []string{"east", "west"}, sites)

	_, err := f.objects.CopyObject(f.Context(), object.CopyRequest{
		SourceBucket: f.bucket, SourceKey: key, Bucket: f.bucket, Key: "copy/" + inputKey,
		Prepare: func(*metadatapb.Object) (*metadatapb.Attributes, error) { return nil, nil },
	})
	require.NoError(f, err)
	require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, key, nil))
	require.NotContains(f, f.listKeys(f.bucket, "out/"), key)
	require.Equal(f, content, f.readRange("copy/"+inputKey, 0, size))
	require.Len(f, f.getObject("copy/"+inputKey).Blob.Copies, 2, "salvage needs copies")
}
