package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

var duplexMethod = rpc.NewMethod[payload, rpc.Empty]("test.Duplex", rpc.Control).ForStorageNodes().Duplex()

// duplexNode records the senders of the messages that it receives.
type duplexNode struct {
	*rpc.Transport
	senders chan rpc.NodeID
}

func newDuplexNode(transport *rpc.Transport) duplexNode {
	node := duplexNode{transport, make(chan rpc.NodeID, 1<<16)}
	duplexMethod.HandleInline(transport, func(from rpc.NodeID, _ *payload, _ func(*rpc.Empty, error)) { node.senders <- from })
	return node
}

// sortNames returns two node names in order of their IDs.
func sortNames() (lower, higher string) {
	if rpc.ComputeNodeID("a") < rpc.ComputeNodeID("b") {
		return "a", "b"
	}
	return "b", "a"
}

// hideAddress makes every dial of target fail.
func (n duplexNode) hideAddress(target duplexNode) {
	n.SetPeer(rpc.Peer{ID: target.Self().ID, Name: "absent"})
}

// exchangeUntilReceived sends from n to target until a message arrives. Each round starts with one in the other direction, if isPrompted.
func (n duplexNode) exchangeUntilReceived(t *testing.T, target duplexNode, isPrompted bool) {
	require.Eventually(t, func() bool {
		if isPrompted {
			_ = duplexMethod.Send(target.Transport, n.Self().ID, &payload{})
		}
		_ = duplexMethod.Send(n.Transport, target.Self().ID, &payload{})
		return len(target.senders) > 0
	}, time.Minute, 5*time.Millisecond)
	require.Equal(t, n.Self().ID, <-target.senders)
}

func TestDuplexMessagesUseTheConnectionOfTheLowerID(t *testing.T) {
	network := rpctest.NewNetwork(t)
	lowerName, higherName := sortNames()
	lower, higher := newDuplexNode(network.AddNode(lowerName, "east")), newDuplexNode(network.AddNode(higherName, "west"))
	higher.hideAddress(lower)
	higher.exchangeUntilReceived(t, lower, true)

	// The restarted node dials nobody, so only the sender's own connection can reach it.
	lower = newDuplexNode(network.AddNode(lowerName, "east"))
	higher.exchangeUntilReceived(t, lower, false)
}

func TestStorageCertificateAttractsNoDuplexMessages(t *testing.T) {
	network := rpctest.NewNetwork(t)
	lowerName, higherName := sortNames()
	storage, higher := newDuplexNode(network.AddStorageNode(lowerName, "east")), newDuplexNode(network.AddNode(higherName, "west"))
	higher.hideAddress(storage)
	storage.exchangeUntilReceived(t, higher, false)
	require.Eventually(t, func() bool {
		_ = duplexMethod.Send(higher.Transport, storage.Self().ID, &payload{})
		return higher.IsSuspect(storage.Self().ID)
	}, time.Minute, 5*time.Millisecond)
	require.Empty(t, storage.senders)
}
