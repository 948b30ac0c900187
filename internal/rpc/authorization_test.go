package rpc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/pki"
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

func answerEmpty(context.Context, rpc.NodeID, *rpc.Empty) (*rpc.Empty, error) {
	return &rpc.Empty{}, nil
}

func TestStorageNodeCallsOnlyTheMethodsDeclaredForIt(t *testing.T) {
	network := rpctest.NewNetwork(t)
	server, storage := network.AddNode("server", "east"), network.AddStorageNode("storage", "east")
	method := rpc.NewMethod[rpc.Empty, rpc.Empty]("test.Audience", rpc.Control)
	getCode := func(declared *rpc.Method[rpc.Empty, rpc.Empty]) rpc.Code {
		declared.Handle(server, answerEmpty)
		_, err := method.Call(t.Context(), storage, server.Self().ID, &rpc.Empty{})
		return rpc.GetCode(err)
	}
	require.Equal(t, rpc.Denied, getCode(method))
	require.Equal(t, rpc.OK, getCode(method.ForStorageNodes()))
	require.Equal(t, rpc.Denied, getCode(method.ForStorageNodesIf(func(rpc.NodeID, *rpc.Empty) error { return errors.ErrUnsupported })))

	peer := storage.Self()
	peer.IsRemoved = true
	server.SetPeer(peer)
	require.Equal(t, rpc.Denied, getCode(method.ForStorageNodes()))
	require.Equal(t, rpc.OK, getCode(method.ForJoiningNodes()))
}

func TestStorageCertificateServesOnlyItsOwnNode(t *testing.T) {
	method := rpc.NewMethod[rpc.Empty, rpc.Empty]("test.Name", rpc.Control).ForStorageNodes()
	network := rpctest.NewNetwork(t)
	server, misnamed := network.AddNode("server", "east"), network.AddNodeWithCertificateOf("storage-1", "storage-2", "east")
	method.Handle(server, answerEmpty)
	method.Handle(misnamed, answerEmpty)
	_, err := method.Call(t.Context(), misnamed, server.Self().ID, &rpc.Empty{})
	require.Equal(t, rpc.Unreachable, rpc.GetCode(err))
	_, err = method.Call(t.Context(), server, misnamed.Self().ID, &rpc.Empty{})
	require.ErrorContains(t, err, "the certificate names another node")
}

func TestRevocationClosesOpenConnections(t *testing.T) {
	method := rpc.NewMethod[rpc.Empty, rpc.Empty]("test.Revocation", rpc.Control).ForStorageNodes()
	network := rpctest.NewNetwork(t)
	server, revoked, other := network.AddNode("server", "east"), network.AddStorageNode("revoked", "east"), network.AddStorageNode("other", "east")
	for _, transport := range []*rpc.Transport{server, revoked} {
		method.Handle(transport, answerEmpty)
	}
	call := func(from, to *rpc.Transport) error {
		_, err := method.Call(t.Context(), from, to.Self().ID, &rpc.Empty{})
		return err
	}
	require.NoError(t, errors.Join(call(revoked, server), call(server, revoked), call(other, server)))
	require.NoError(t, pki.RevokeNodeKeys(network.Directory, []string{"revoked"}))
	require.Eventually(t, func() bool { return call(revoked, server) != nil && call(server, revoked) != nil }, time.Minute, 50*time.Millisecond)
	require.NoError(t, call(other, server))
}
