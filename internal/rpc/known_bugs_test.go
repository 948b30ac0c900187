package rpc_test

import (
	"context"
	"testing"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
	"github.com/mobula-store/mobula/internal/testenv"
)

// A chunk of an upload takes 64 s, and a Bulk connection is closed after 6 s of silence.
func TestKnownBugSlowChunkLosesItsConnection(t *testing.T) {
	t.Parallel()
	network := rpctest.NewNetwork(t)
	client, server := network.AddNode("client", "east"), network.AddNode("server", "west")
	bulkEchoMethod.Handle(server, func(context.Context, rpc.NodeID, *payload) (*payload, error) { return &payload{}, nil })
	network.SetBandwidth(16 << 10)
	_, err := bulkEchoMethod.Call(t.Context(), client, server.Self().ID, &payload{make([]byte, 1<<20)})
	testenv.ExpectBugIf(t, "N1076", rpc.GetCode(err) == rpc.Unreachable, "a live node counts as lost: %v", err)
}
