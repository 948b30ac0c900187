package rpc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

func TestStorageCertificateCannotAnswerForTheControlPlane(t *testing.T) {
	method := rpc.NewMethod[rpc.Empty, rpc.Empty]("test.Answer", rpc.Control)
	network := rpctest.NewNetwork(t)
	caller, storage := network.AddNode("caller", "east"), network.AddStorageNode("other", "east")
	method.Handle(storage, func(context.Context, rpc.NodeID, *rpc.Empty) (*rpc.Empty, error) { return &rpc.Empty{}, nil })
	peer := storage.Self()
	_, err := method.Call(t.Context(), caller, peer.ID, &rpc.Empty{})
	require.NoError(t, err)

	peer.IsControlPlane = true
	caller.SetPeer(peer)
	for range 2 {
		_, err = method.Call(t.Context(), caller, peer.ID, &rpc.Empty{})
		require.ErrorContains(t, err, "storage node's certificate")
	}
}
