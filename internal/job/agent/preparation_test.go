package agent

import (
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/image"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestNoAttemptStartsDuringThePreparation(t *testing.T) {
	a := &Agent{config: Config{Sandboxes: &sandbox.Manager{}}, ctx: t.Context(), jobs: map[string]*jobState{}}
	a.allocator = allocator{capacity: Resources{Millicores: 4000}, usedByUser: map[uint64]Resources{}}
	j := a.addJob(&jobpb.Plan{Assets: []*metadatapb.NamedKey{{}}, Stages: []*jobpb.Stage{{Commands: []string{"true"}}}})
	j.closeSession()
	j.assetFiles = []sandbox.File{{}}
	responses := make(chan *jobpb.ExchangeResponse, 2)
	reply := func(response *jobpb.ExchangeResponse, _ error) { responses <- response }

	j.assetMutex.Lock() // The fetch of the assets waits for it.
	a.mutex.Lock()
	j.addAttempt(&attempt{id: 1})
	a.startAttempts()
	j.heldReply = reply
	a.sendResponse(j)
	j.revokeAttempts([]uint64{1})
	j.heldReply = reply
	a.scheduleResponse(j)
	a.mutex.Unlock()
	response := <-responses
	require.Equal(t, jobpb.Preparation_PREPARATION_RUNNING, response.Preparation)
	require.Empty(t, response.StartedAttempts)
	require.Empty(t, responses, "a preparing node holds the request even without attempts")

	j.assetMutex.Unlock()
	require.Equal(t, jobpb.Preparation_PREPARATION_DONE, (<-responses).Preparation)
	a.group.Wait()
	require.Zero(t, a.allocator.used)
}

func TestFetchOfAnImageOutlastsItsJob(t *testing.T) {
	cache, err := image.OpenCache(image.Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	agentContext, stopAgent := context.WithCancel(t.Context())
	a := &Agent{ctx: agentContext, images: cache}
	jobContext, endJob := context.WithCancel(t.Context())
	fetchContexts := make(chan context.Context, 2)
	fetch := func(ctx context.Context, _ io.Writer, _ bool) error {
		fetchContexts <- ctx
		endJob()
		<-ctx.Done()
		return ctx.Err()
	}
	_, err = a.acquireLease(jobContext, image.Source{Digest: "sha256:0", Fetch: fetch})
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, (<-fetchContexts).Err())
	stopAgent()
	a.group.Wait()
}
