package operations

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestAuditReportsAGatewayThatHasLostItsLogInThePeriod(t *testing.T) {
	const gateway = "west-gateway-1"
	c, ctx := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, ShardCount: 1}), t.Context()
	requireWarning := func(since time.Time, expected string) {
		harness.WaitUntil(t, func(t *assert.CollectT) {
			report, err := c.East.FindAuditRecords(ctx, client.AuditQuery{Since: since})
			require.NoError(t, err)
			assert.Regexp(t, expected, strings.Join(report.Warnings, "\n"), "since %v", since)
		})
	}
	restartGateway := func(whileStopped func()) {
		require.NoError(t, c.Stop(ctx, gateway))
		whileStopped()
		require.NoError(t, c.Start(ctx, gateway))
	}
	requireLossSince := func(start time.Time, event string) {
		requireWarning(start, gateway+": "+event)
		requireWarning(time.Time{}, gateway+": "+event)
		requireWarning(time.Now().Add(time.Second), "^$")
	}
	restartGateway(func() {})
	requireWarning(time.Time{}, "^$")

	start := time.Now()
	restartGateway(func() { require.NoError(t, os.RemoveAll(c.GetDataDirectory(gateway))) })
	requireLossSince(start, "its audit directory was replaced")
	restartGateway(func() {})
	requireLossSince(start, "its audit directory was replaced")

	start = time.Now()
	_, err := c.East.RemoveNode(ctx, gateway, api.ChangeRequest{Apply: true})
	require.NoError(t, err)
	requireLossSince(start, "it was removed")
}
