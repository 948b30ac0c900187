package topology_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestWriteUnderAStaleMapIsRelocatedBeforeItCommits(t *testing.T) {
	const drained, remaining = "east-storage-1", "east-storage-2"
	c := nodetest.New(t, nodetest.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	writer, err := client.New(client.Config{Endpoints: []string{c.EastURL}, AccessKey: c.AccessKey, SecretKey: c.SecretKey, DisableRetries: true})
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, writer.CreateBucket(ctx, "runs"))
	stale, current := c.GetGateway("east"), c.GetGateway("west")
	administrator, apply := topology.NewAdministrator(current.Objects), &api.ChangeRequest{Apply: true}
	_, err = administrator.DrainNode(ctx, remaining, apply)
	require.NoError(t, err)
	clusterMap, err := stale.Member.RefreshMap(ctx)
	require.NoError(t, err)

	// The gateway stores the copies, and can neither propose the record nor learn of the changes.
	var cuts []link.Direction
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
		cuts = append(cuts, link.Direction{From: "east-gateway-1", To: node.Name}, link.Direction{From: node.Name, To: "east-gateway-1"})
	}
	c.Links.SetCuts(cuts...)
	written := make(chan error, 1)
	go func() {
		_, err := writer.PutObject(ctx, "runs", "key", []byte("content"), client.PutOptions{})
		written <- err
	}()
	require.Eventually(t, func() bool { return c.GetNode(drained).Store.GetUsage().CopyCount > 0 }, time.Minute, time.Millisecond)
	_, err = administrator.UndrainNode(ctx, remaining, apply)
	require.NoError(t, err)
	plan, err := administrator.DrainNode(ctx, drained, apply)
	require.NoError(t, err)
	require.Zero(t, plan.CopyCount)
	// With maintenance stopped, only the fence can keep the drained node out of the record.
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
		c.GetNode(node.Name).Maintenance.Close()
	}
	c.Links.SetCuts()
	require.NoError(t, <-written)

	record, err := current.Objects.GetObject(ctx, clusterMap.GetBucket("runs"), "key")
	require.NoError(t, err)
	var nodes []rpc.NodeID
	for _, stored := range record.Blob.Copies {
		nodes = append(nodes, rpc.NodeID(stored.Node))
	}
	require.Len(t, nodes, 2)
	require.Contains(t, nodes, rpc.ComputeNodeID(remaining))
	c.KillNode("west-storage-1")
	c.KillNode("west-storage-2")
	c.KillNode(drained)
	data, _, err := writer.GetObject(ctx, "runs", "key")
	require.NoError(t, err)
	require.Equal(t, "content", string(data))
}
