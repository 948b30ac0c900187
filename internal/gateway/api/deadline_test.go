package api

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
)

func TestWaitForTheMapCountsTowardTheTimeoutOfACall(t *testing.T) {
	for routePath, expectedDuration := range map[string]time.Duration{"grants": 9 * time.Second, "admin/fsck": 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, start := &call{Request: httptest.NewRequest("PUT", "/", nil), user: &clusterpb.User{}}, time.Now()
			c.beginDeadline(routePath)
			time.Sleep(7 * time.Second)
			jobContext, cancel := object.WithTotalTimeout(c.Context(), time.Minute)
			defer cancel()
			deadline, _ := jobContext.Deadline()
			assert.Equal(t, time.Minute, deadline.Sub(start))

			err := (&handler{logger: slog.New(slog.DiscardHandler)}).applyChange(c, &directory{}, nil, func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			})
			assert.ErrorIs(t, err, context.DeadlineExceeded)
			assert.Equal(t, expectedDuration, time.Since(start), routePath)
		})
	}
}
