package rpc_test

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

// The messages exceed the socket's buffers while the receiver reads nothing, so one write is partial and the later ones queue behind it.
func TestSendTogetherNeitherBlocksNorReorders(t *testing.T) {
	const messageCount, messageSize = 5000, 10_000
	network := rpctest.NewNetwork(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	newTransport := func(name string) *rpc.Transport {
		self := rpc.Peer{ID: rpc.ComputeNodeID(name), Name: name, Address: listener.Addr().String()}
		transport := rpc.NewTransport(rpc.Config{Self: self, GetTLS: network.GetTLS, UsesRawTCP: true})
		t.Cleanup(transport.Close)
		return transport
	}
	sender, receiver := newTransport("sender"), newTransport("receiver")
	go func() { _ = receiver.Serve(listener) }()
	sender.SetPeer(receiver.Self())
	received := make(chan []byte)
	notifyMethod.HandleInline(receiver, func(_ rpc.NodeID, message *payload, _ func(*rpc.Empty, error)) { received <- message.data })
	buildMessage := func(number int) []byte { return bytes.Repeat([]byte{byte(number), byte(number >> 8)}, messageSize/2) }
	sendMessage := func(number int) {
		sender.SendTogether(func() {
			require.NoError(t, notifyMethod.Send(sender, receiver.Self().ID, &payload{buildMessage(number)}))
		})
	}

	sendMessage(messageCount)
	require.Equal(t, buildMessage(messageCount), <-received)
	for number := range messageCount {
		sendMessage(number)
	}
	for number := range messageCount {
		require.True(t, bytes.Equal(buildMessage(number), <-received), "message %d", number)
	}
}
