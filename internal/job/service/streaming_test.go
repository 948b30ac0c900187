package service_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

func (f *fixture) putMultipartObject(key string, parts ...string) {
	upload, err := f.objects.CreateUpload(f.Context(), f.bucket, key, nil)
	require.NoError(f, err)
	for index, part := range parts {
		writer := f.objects.NewPartWriter(f.Context(), f.bucket, upload, uint32(index+1), int64(len(part)))
		_, err := io.WriteString(writer, part)
		require.NoError(f, err)
		_, err = writer.CommitPart(nil)
		writer.Close()
		require.NoError(f, err)
	}
	_, err = f.objects.CompleteUpload(f.Context(), object.CompleteRequest{
		Bucket: f.bucket, Key: key, UploadID: upload.Id,
		SelectParts: func(_ *metadatapb.Upload, stored []*metadatapb.Part) ([]*metadatapb.Part, *metadatapb.Attributes, error) {
			return stored, nil, nil
		},
	})
	require.NoError(f, err)
}

// Each job starts before the store consolidates its input, unless the machine is very slow. The results must be the same either way.
func TestJobsOverUnevenParts(t *testing.T) {
	t.Parallel()
	runJobsOverParts(t, strings.Repeat("first\n", 600_001), strings.Repeat("second\n", 400_003), "third\n")
}

func TestJobsOverEqualParts(t *testing.T) {
	t.Parallel()
	const partSize = 9 << 20
	runJobsOverParts(t, strings.Repeat("first\n", partSize/6), strings.Repeat("second.\n", partSize/8), "third\n")
}

func runJobsOverParts(t *testing.T, parts ...string) {
	running := startCluster(t, 1)
	content := strings.Join(parts, "")
	digest := fmt.Sprintf("%x  -\n", md5.Sum([]byte(content)))
	for command, expected := range map[string]string{
		"md5sum":                       digest,
		"head -1":                      "first\n",
		"head -1; tail -n 1":           "first\nthird\n",
		`md5sum <"$MOBULA_INPUT_FILE"`: digest,
		// These reach the file in ways that the command's text does not show.
		`head -c 0 | { name=MOBULA_INPUT; name+=_FILE; md5sum <"${!name}" || true; }`: digest,
		`head -c 0 | stat -Lc %s /in?ut/*`:                                            fmt.Sprintln(len(content)),
	} {
		f := newFixture(t, running)
		f.putMultipartObject("in/large", parts...)
		id := f.submitJob(f.newSpec(mapPhase(command)))
		status, _ := f.waitForEnd(id, api.JobSucceeded)
		require.Equal(t, expected, f.readOutputs(id), command)
		require.Zero(t, status.RetryCount, command)
	}
}
