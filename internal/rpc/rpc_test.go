package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

type payload struct{ data []byte }

func (p *payload) SizeVT() int { return len(p.data) }

func (p *payload) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, p.data), nil
}

func (p *payload) UnmarshalVT(data []byte) error {
	p.data = data
	return nil
}

var (
	echoMethod     = rpc.NewMethod[payload, payload]("test.Echo", rpc.Control)
	bulkEchoMethod = rpc.NewMethod[payload, payload]("test.BulkEcho", rpc.Bulk)
	notifyMethod   = rpc.NewMethod[payload, rpc.Empty]("test.Notify", rpc.Data)
)

func echoRequest(_ context.Context, _ rpc.NodeID, request *payload) (*payload, error) {
	return request, nil
}

func startPair(t testing.TB) (network *rpctest.Network, client, server *rpc.Transport) {
	network = rpctest.NewNetwork(t)
	client, server = network.AddNode("client", "east"), network.AddNode("server", "west")
	echoMethod.Handle(server, echoRequest)
	bulkEchoMethod.Handle(server, echoRequest)
	return network, client, server
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	_, client, server := startPair(t)
	var group sync.WaitGroup
	for index, size := range []int{0, 1, 4096, 16 << 10, 64<<10 - 22, 64 << 10, 1 << 20, 3 << 20} {
		for _, caller := range []*rpc.Transport{client, server} {
			for _, method := range []*rpc.Method[payload, payload]{echoMethod, bulkEchoMethod} {
				group.Go(func() {
					for round := range 5 {
						expected := bytes.Repeat([]byte{byte(index*16 + round)}, size)
						response, err := method.Call(t.Context(), caller, server.Self().ID, &payload{expected})
						if assert.NoError(t, err) {
							assert.True(t, bytes.Equal(expected, response.data), "size %d", size)
						}
					}
				})
			}
		}
	}
	group.Wait()
}

func TestErrorKeepsCodeAndText(t *testing.T) {
	_, client, server := startPair(t)
	_, err := notifyMethod.Call(t.Context(), client, server.Self().ID, &payload{})
	require.Equal(t, rpc.NotReady, rpc.GetCode(err))

	notifyMethod.Handle(server, func(context.Context, rpc.NodeID, *payload) (*rpc.Empty, error) {
		return nil, fmt.Errorf("read: %w", rpc.Errorf(rpc.Corrupt, "block 7"))
	})
	_, err = notifyMethod.Call(t.Context(), client, server.Self().ID, &payload{})
	require.Equal(t, rpc.Corrupt, rpc.GetCode(err))
	require.EqualError(t, err, "read: block 7")

	_, err = echoMethod.Call(t.Context(), client, server.Self().ID, &payload{make([]byte, rpc.MaxMessageSize+1)})
	require.Equal(t, rpc.Invalid, rpc.GetCode(err))
}

func TestOneWayMessagesArriveInOrder(t *testing.T) {
	_, client, server := startPair(t)
	received := make(chan byte, 200)
	notifyMethod.HandleInline(server, func(from rpc.NodeID, request *payload, _ func(*rpc.Empty, error)) {
		assert.Equal(t, client.Self().ID, from)
		received <- request.data[0]
	})
	for index := range 200 {
		data := bytes.Repeat([]byte{byte(index)}, 1+index%3*50_000)
		require.NoError(t, notifyMethod.Send(client, server.Self().ID, &payload{data}))
	}
	for index := range 200 {
		require.Equal(t, byte(index), <-received)
	}
}

func TestSilentPeerFailsCallsAndRecovers(t *testing.T) {
	t.Parallel()
	network, client, server := startPair(t)
	id := server.Self().ID
	_, err := echoMethod.Call(t.Context(), client, id, &payload{})
	require.NoError(t, err)

	network.Partition([2]string{"east", "west"})
	_, err = echoMethod.Call(t.Context(), client, id, &payload{})
	require.Equal(t, rpc.Unreachable, rpc.GetCode(err))
	require.True(t, client.IsSuspect(id))

	network.Heal()
	require.Eventually(t, func() bool { return !client.IsSuspect(id) }, time.Minute, 10*time.Millisecond)
	_, err = echoMethod.Call(t.Context(), client, id, &payload{})
	require.NoError(t, err)
}

func TestSlowHandlerKeepsConnection(t *testing.T) {
	t.Parallel()
	_, client, server := startPair(t)
	notifyMethod.Handle(server, func(context.Context, rpc.NodeID, *payload) (*rpc.Empty, error) {
		time.Sleep(4 * time.Second)
		return &rpc.Empty{}, nil
	})
	_, err := notifyMethod.Call(t.Context(), client, server.Self().ID, &payload{})
	require.NoError(t, err)
}

// startDirectTransport returns a transport that dials without an emulated link.
func startDirectTransport(t testing.TB, network *rpctest.Network, name string) *rpc.Transport {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	self := rpc.Peer{ID: rpc.ComputeNodeID(name), Name: name, Address: listener.Addr().String()}
	transport := rpc.NewTransport(rpc.Config{Self: self, GetTLS: network.GetTLS})
	t.Cleanup(transport.Close)
	go func() { _ = transport.Serve(listener) }()
	return transport
}

func TestRejectsOtherClusterAndOtherNode(t *testing.T) {
	network, _, server := startPair(t)
	outsider := startDirectTransport(t, rpctest.NewNetwork(t), "outsider")
	outsider.SetPeer(server.Self())
	_, err := echoMethod.Call(t.Context(), outsider, server.Self().ID, &payload{})
	require.ErrorContains(t, err, "certificate")

	member := startDirectTransport(t, network, "member")
	moved := rpc.Peer{ID: rpc.ComputeNodeID("moved"), Name: "moved", Address: server.Self().Address}
	member.SetPeer(moved)
	_, err = echoMethod.Call(t.Context(), member, moved.ID, &payload{})
	require.ErrorContains(t, err, "belongs to node server")
}

func BenchmarkCall(b *testing.B) {
	network := rpctest.NewNetwork(b)
	client, server := startDirectTransport(b, network, "client"), startDirectTransport(b, network, "server")
	client.SetPeer(server.Self())
	notifyMethod.HandleInline(server, func(_ rpc.NodeID, _ *payload, reply func(*rpc.Empty, error)) { reply(&rpc.Empty{}, nil) })
	request := &payload{make([]byte, 4096)}
	b.SetParallelism(64)
	b.ReportAllocs()
	b.RunParallel(func(parallel *testing.PB) {
		for parallel.Next() {
			if _, err := notifyMethod.Call(b.Context(), client, server.Self().ID, request); err != nil {
				b.Error(err)
			}
		}
	})
}
