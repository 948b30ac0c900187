package rpc

// A certificate proves neither that a peer has this node's cluster configuration, nor that it is the only process under its name.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"
)

// identityProbeTimeout bounds FindDuplicate.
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
	ctx, cancel := context.WithTimeout(t.ctx, identityProbeTimeout)
	defer cancel()
	peer := t.config.Self
	peer.Address = address
	connection, err := t.config.Dial(ctx, peer)
	if err != nil {
		return false
	}
	defer connection.Close()
	stream, own := t.newStream(connection), t.buildGreeting(Control, t.GetHistory())
	received, _ := stream.performHandshake(ctx, t.secureStream(stream, tls.Client), own) // An incompatible peer has still named itself.
	return received.Peer.Name == peer.Name && received.Identity.Incarnation != own.Identity.Incarnation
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
