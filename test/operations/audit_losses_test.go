package operations

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/test/harness"
)

func TestKnownBugAuditOmitsAGatewayWithoutAWarning(t *testing.T) {
	const gateway = "west-gateway-1"
	for _, id := range []string{"N277", "N293"} {
		t.Run(id, func(t *testing.T) {
			c, ctx := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, ShardCount: 1}), t.Context()
			query := client.AuditQuery{Bucket: "runs", Since: time.Now().Add(-time.Hour)}
			require.NoError(t, c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.West][:1]}).CreateBucket(ctx, query.Bucket))
			hasRecord := func(t require.TestingT) bool {
				report, err := c.East.FindAuditRecords(ctx, query)
				require.NoError(t, err)
				require.Empty(t, report.Warnings)
				return slices.ContainsFunc(report.Records, func(record api.AuditRecord) bool { return record.Gateway == gateway })
			}
			harness.WaitUntil(t, func(t *assert.CollectT) { assert.True(t, hasRecord(t)) })
			if id == "N277" {
				_, err := c.East.RemoveNode(ctx, gateway, api.ChangeRequest{Apply: true})
				require.NoError(t, err)
				query.Since = time.Time{}
			} else {
				require.NoError(t, c.Stop(ctx, gateway))
				require.NoError(t, os.RemoveAll(c.GetDataDirectory(gateway)))
				require.NoError(t, c.Start(ctx, gateway))
			}
			var violation error
			harness.WaitUntil(t, func(t *assert.CollectT) {
				if !hasRecord(t) {
					violation = errors.New("the report has neither the bucket's creation nor a warning")
				}
			})
			testenv.ExpectBug(t, id, violation)
		})
	}
}
