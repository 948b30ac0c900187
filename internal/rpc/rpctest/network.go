// Package rpctest connects transports inside one test process, over loopback
// TLS and emulated links.
package rpctest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Network is a set of transports that know each other. Its Emulator sets the
// round trip between sites and cuts directions between sites or nodes.
type Network struct {
	link.Emulator
	// GetTLS has the control plane's certificate.
	GetTLS  func() *tls.Config
	Keyring *pki.Keyring
	// Directory holds the certificates.
	Directory string

	t          testing.TB
	ctx        context.Context
	mutex      sync.Mutex
	transports map[string]*rpc.Transport
}

// NewNetwork returns a network without delay. It is closed when the test ends.
func NewNetwork(t testing.TB) *Network {
	directory := t.TempDir()
	require.NoError(t, pki.WriteCertificates(directory))
	control, err := pki.OpenNodeSource(directory, pki.Control, slog.Default())
	require.NoError(t, err)
	keyring, err := pki.LoadKeyring(directory, true)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	return &Network{GetTLS: control.GetConfig, Keyring: keyring, Directory: directory, t: t, ctx: ctx, transports: map[string]*rpc.Transport{}}
}

// AddNode returns a serving transport. Adding a name again closes its previous
// transport, as a restart does. The node keeps its ID and gets a new port.
func (n *Network) AddNode(name, site string) *rpc.Transport { return n.addNode(name, site, n.GetTLS) }

// AddStorageNode is AddNode with a storage node's own certificate.
func (n *Network) AddStorageNode(name, site string) *rpc.Transport {
	return n.AddNodeWithCertificateOf(name, name, site)
}

// AddNodeWithCertificateOf is AddNode with the certificate of the storage node owner.
func (n *Network) AddNodeWithCertificateOf(owner, name, site string) *rpc.Transport {
	require.NoError(n.t, pki.IssueNodes(n.Directory, []string{owner}))
	source, err := pki.OpenStorageSource(n.Directory, owner, slog.New(slog.DiscardHandler))
	require.NoError(n.t, err)
	return n.addNode(name, site, source.GetConfig)
}

func (n *Network) addNode(name, site string, getTLS func() *tls.Config) *rpc.Transport {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	self := rpc.Peer{ID: rpc.ComputeNodeID(name), Name: name, Site: site, Address: listener.Addr().String()}
	transport := rpc.NewTransport(rpc.Config{
		Self:   self,
		GetTLS: getTLS,
		Logger: slog.New(slog.DiscardHandler),
		Dial:   func(ctx context.Context, peer rpc.Peer) (net.Conn, error) { return n.dialPeer(ctx, self, peer) },
	})
	go func() { _ = transport.Serve(listener) }()
	n.t.Cleanup(transport.Close)

	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.transports[name]; previous != nil {
		previous.Close()
	}
	n.transports[name] = transport
	for _, other := range n.transports {
		other.SetPeer(self)
		transport.SetPeer(other.Self())
	}
	return transport
}

// dialPeer finds the peer by name, so that a configured address need not be the real port.
func (n *Network) dialPeer(ctx context.Context, self, peer rpc.Peer) (net.Conn, error) {
	n.mutex.Lock()
	target := n.transports[peer.Name]
	n.mutex.Unlock()
	if target == nil {
		return nil, rpc.Errorf(rpc.Unreachable, "node %s has not been added", peer.Name)
	}
	from, to := link.Endpoint{Node: self.Name, Site: self.Site}, link.Endpoint{Node: peer.Name, Site: target.Self().Site}
	server, err := n.Dial(ctx, from, to, target.Self().Address)
	if err != nil {
		return nil, err
	}
	clientEnd, relayEnd := net.Pipe()
	go n.Relay(n.ctx, relayEnd, server, from, to)
	return clientEnd, nil
}

// Partition cuts both directions between each pair of sites or nodes, and replaces the previous cuts.
func (n *Network) Partition(pairs ...[2]string) {
	var directions []link.Direction
	for _, pair := range pairs {
		directions = append(directions, link.Direction{From: pair[0], To: pair[1]}, link.Direction{From: pair[1], To: pair[0]})
	}
	n.SetCuts(directions...)
}

// Heal removes all cuts.
func (n *Network) Heal() { n.SetCuts() }
