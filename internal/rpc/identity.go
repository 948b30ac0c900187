package rpc

// A certificate proves neither that a peer has this node's cluster configuration, nor that it is the only process under its name.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"
)

// identityProbeTimeout bounds FindDuplicate and ProbePeer.
const identityProbeTimeout = 3 * time.Second

var errOtherCluster = errors.New("the cluster configurations differ")

// Identity describes a process in its greetings.
type Identity struct {
	// Cluster is what the configurations of all nodes must share. It is compared if both sides set it.
	Cluster string
	// Incarnation tells two processes of one name apart.
	Incarnation uint64
	// HasJoined is set once the cluster map has confirmed the process's configuration.
	HasJoined bool
	// IsWaiting is set by a process that only exchanges greetings. It closes each connection after that.
	IsWaiting bool `json:",omitempty"`
}

func (i Identity) checkCompatible(peer greeting) error {
	if other := peer.Identity.Cluster; i.Cluster != "" && other != "" && i.Cluster != other {
		return fmt.Errorf("%w: peer %s has %s, and this node has %s", errOtherCluster, peer.Peer.Name, other, i.Cluster)
	}
	return nil
}

// SetIdentity sets what later handshakes send and compare.
func (t *Transport) SetIdentity(identity Identity) { t.identity.Store(&identity) }

// GetClusterMismatch returns the error of a dial that found a node which has joined a cluster with another configuration, or nil.
func (t *Transport) GetClusterMismatch() error {
	if err := t.clusterMismatch.Load(); err != nil {
		return *err
	}
	return nil
}

// FindDuplicate reports whether another process answers at address under this node's name.
func (t *Transport) FindDuplicate(address string) bool {
	peer := t.config.Self
	peer.Address = address
	received, _ := t.exchangeGreetings(peer) // An incompatible peer has still named itself.
	return received.Peer.Name == peer.Name && received.Identity.Incarnation != t.identity.Load().Incarnation
}

// ProbePeer returns the identity of peer if this node could serve with it.
func (t *Transport) ProbePeer(peer Peer) (Identity, error) {
	received, err := t.exchangeGreetings(peer)
	if err == nil && received.Peer.Name != peer.Name {
		err = fmt.Errorf("%s is node %s, expected %s", peer.Address, received.Peer.Name, peer.Name)
	}
	return received.Identity, err
}

func (t *Transport) exchangeGreetings(peer Peer) (greeting, error) {
	ctx, cancel := context.WithTimeout(t.ctx, identityProbeTimeout)
	defer cancel()
	connection, err := t.config.Dial(ctx, peer)
	if err != nil {
		return greeting{}, err
	}
	defer connection.Close()
	stream := t.newStream(connection)
	return stream.performHandshake(ctx, t.secureStream(stream, tls.Client), t.buildGreeting(Control, t.GetHistory()))
}

// CloseDataConnections makes later Data and Bulk calls to id dial its current address.
func (t *Transport) CloseDataConnections(id NodeID) {
	if state := t.getPeerState(id); state != nil {
		for index := int(Data); index < len(state.connections); index++ {
			if connection := state.connections[index].Load(); connection != nil {
				connection.cancel(errors.New("its address has changed"))
			}
		}
	}
}
