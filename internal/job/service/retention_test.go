package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
)

func TestRetryFromAGatewayWithASlowClockIsNotVoided(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("false")))
	f.waitForEnd(id, api.JobFailed)
	request := &api.RetryRequest{Token: "retry-token"}
	record, err := f.jobs.RecordRetry(t.Context(), f.user, f.getRecord(id), request)
	require.NoError(t, err)
	record.SubmittedUnixMs -= time.Hour.Milliseconds()
	require.NoError(t, job.PutRecord(t.Context(), f.objects.Metadata, record))
	// The schedulers scan every 5 s.
	require.Never(t, func() bool { return f.getRecord(record.Plan.Id).State != record.State }, 7*time.Second, 200*time.Millisecond)
	_, err = f.jobs.RetryJob(t.Context(), f.user, id, request)
	require.NoError(t, err)
}
