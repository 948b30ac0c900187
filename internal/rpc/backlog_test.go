package rpc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

// The request takes 8 s, and a Bulk connection is closed after 6 s of silence.
func TestSlowRequestKeepsItsConnection(t *testing.T) {
	t.Parallel()
	network := rpctest.NewNetwork(t)
	client, server := network.AddNode("client", "east"), network.AddNode("server", "west")
	bulkEchoMethod.Handle(server, func(context.Context, rpc.NodeID, *payload) (*payload, error) { return &payload{}, nil })
	require.Zero(t, client.GetBacklogTime(server.Self().ID))
	network.SetBandwidth(128 << 10)
	_, err := bulkEchoMethod.Call(t.Context(), client, server.Self().ID, &payload{make([]byte, 1<<20)})
	require.NoError(t, err)
	require.NotZero(t, client.GetBacklogTime(server.Self().ID))
}
