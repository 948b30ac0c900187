package object_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestStepsOfARequestShareItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		clusterWait, clientWait, expectedTimeout time.Duration
		isCleared                                bool
	}{
		"first step":        {expectedTimeout: object.RequestTimeout},
		"after a slow step": {clusterWait: 6 * time.Second, expectedTimeout: 3 * time.Second},
		"after a slow body": {clusterWait: 2 * time.Second, clientWait: time.Minute, expectedTimeout: 7 * time.Second},
		"past the deadline": {clusterWait: time.Minute, expectedTimeout: 500 * time.Millisecond},
		"after a long copy": {clusterWait: time.Minute, isCleared: true, expectedTimeout: object.RequestTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var deadline object.RequestDeadline
			ctx, start := deadline.Begin(t.Context()), time.Now()
			time.Sleep(test.clientWait)
			deadline.ExcludeTime(start)
			if time.Sleep(test.clusterWait); test.isCleared {
				object.ClearRequestDeadline(ctx)
			}
			start = time.Now()
			err := new(object.Service).WithBucket(ctx, &clusterpb.Bucket{}, func(ctx context.Context, _ *metadatapb.BucketRef) error {
				<-ctx.Done()
				return ctx.Err()
			})
			assert.True(t, rpc.IsTransient(err), name)
			assert.Equal(t, test.expectedTimeout, time.Since(start), name)
		})
	}
}
