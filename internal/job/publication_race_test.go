package job_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/testenv"
)

// reservePair stages and reserves the files "bam" and "index" of a new running job. Each holds the job's ID.
func (f *fixture) reservePair(id string, overwrites bool, retry func(request func() error) error) *job.Publication {
	plan := &jobpb.Plan{Id: id, PublishBucket: f.bucket, Overwrites: overwrites, Stages: []*jobpb.Stage{{Commands: []string{"true"}}}}
	// No scheduler lists a record that is cleaned up.
	record := &jobpb.Record{Plan: plan, Epoch: 1, State: jobpb.State_STATE_RUNNING, CleanedUp: true}
	require.NoError(f, job.PutRecord(f.Context(), f.objects.Metadata, record))
	result := &jobpb.Result{FormatVersion: format.Current}
	for _, name := range []string{"bam", "index"} {
		file, err := job.StageFile(f.Context(), f.objects, plan, 0, name, strings.NewReader(id), int64(len(id)))
		require.NoError(f, err)
		result.Files = append(result.Files, file)
	}
	body, err := result.MarshalVT()
	require.NoError(f, err)
	publication, err := job.NewPublisher(f.objects, record, retry).NewPublication(0, []byte("bucket\x00key"), body)
	require.NoError(f, err)
	failure, err := publication.Reserve(f.Context())
	require.NoError(f, err)
	require.Nil(f, failure)
	return publication
}

func sendOnce(request func() error) error { return request() }

func TestOverwritingJobsNeverInterleaveTheirFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	second := f.reservePair("second", true, sendOnce)
	var mutex sync.Mutex
	var hasInterleaved bool
	// The first job's requests run one by one, and the second job tries to publish between its two files.
	first := f.reservePair("first", true, func(request func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !hasInterleaved && len(f.listKeys(f.bucket, "")) == 1 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, hasInterleaved = second.Publish(ctx), true
		}
		return request()
	})
	readPair := func() []string { return []string{f.readObject(f.getURL("bam")), f.readObject(f.getURL("index"))} }
	require.NoError(t, first.Publish(t.Context()))
	require.True(t, hasInterleaved)
	require.Equal(t, []string{"first", "first"}, readPair())
	require.NoError(t, second.Publish(t.Context()))
	require.Equal(t, []string{"second", "second"}, readPair())
}

func TestKnownBugRacingWriteLeavesAResultPartlyPublished(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	publication := f.reservePair("job", false, sendOnce)
	f.putObjects(map[string]string{"index": "client"})
	require.NoError(t, publication.Publish(t.Context()))
	require.Contains(t, publication.GetFailure(), "another client wrote the key")
	var violation error
	if keys := f.listKeys(f.bucket, ""); len(keys) > 1 {
		violation = fmt.Errorf("the keys %q hold one file of the result and one of the client", keys)
	}
	testenv.ExpectBug(t, "K18", violation)
}
