package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestNodesWithoutRouteCountAsFailed(t *testing.T) {
	t.Parallel()
	// With four shards, each metadata node of the data sites leads one.
	c := nodetest.New(t, nodetest.Options{ShardCount: 4})
	west := c.GetGateway(clustertest.West)
	bucket, err := west.Objects.CreateBucket(t.Context(), "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	writesAllShards := func() bool {
		for index := range 32 {
			writer := west.Objects.NewWriter(t.Context(), bucket, fmt.Sprint(index), object.WriteOptions{})
			_, err := writer.CommitObject(nil, nil)
			if writer.Close(); err != nil {
				return false
			}
		}
		return true
	}
	var cutNames []string
	for _, role := range []clusterpb.Role{clusterpb.Role_ROLE_GATEWAY, clusterpb.Role_ROLE_METADATA, clusterpb.Role_ROLE_STORAGE} {
		cutNames = append(cutNames, clustertest.FormatNodeName(clustertest.East, role, 1))
	}
	listMarkedNames := func() []string {
		return slices.DeleteFunc(c.ListNodeNames(), func(name string) bool { return west.Member.GetUnreachableSite(rpc.ComputeNodeID(name)) == "" })
	}

	var cuts []link.Direction
	for _, name := range cutNames {
		cuts = append(cuts, link.ParseDirections(name+":"+clustertest.West)...)
	}
	c.Links.SetCuts(cuts...)
	require.Eventually(t, func() bool { return slices.Equal(cutNames, listMarkedNames()) }, clustertest.Timeout, 10*time.Millisecond)
	require.Eventually(t, writesAllShards, clustertest.Timeout, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		response, err := http.Get(c.EastURL + node.ReadyPath) //nolint:noctx // The probe has its own timeout.
		if err != nil {
			return false
		}
		defer response.Body.Close()
		var readiness node.Readiness
		// The only gateway of a site stays ready for reads.
		return json.NewDecoder(response.Body).Decode(&readiness) == nil && readiness.Ready && !readiness.Writable &&
			readiness.Reason == `this node cannot reach site "west", although other nodes can`
	}, clustertest.Timeout, 10*time.Millisecond)

	// After a cut between the sites, no node reaches more than another.
	c.Links.SetCuts(link.ParseDirections("east:west")...)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.ListNodeNames(), func(name string) bool {
			return c.GetNode(name).Member.GetUnreachableSite(rpc.ComputeNodeID(name)) != ""
		})
	}, clustertest.Timeout, 10*time.Millisecond)
	c.Links.SetCuts()
	c.WaitReady()
}
