package rpc

// A certificate says whether its holder belongs to the control plane: any role but storage. A node's ID
// and site come from its own greeting, so they are no basis for authorization.

import (
	"context"
	"crypto/tls"
	"errors"

	"github.com/mobula-store/mobula/internal/pki"
)

var errNotControlPlane = errors.New("the node has a control-plane role, and the address answers with a storage node's certificate")

type controlPlaneKey struct{}

// IsControlPlaneCaller reports whether the caller of the handler that received ctx has the control plane's certificate.
func IsControlPlaneCaller(ctx context.Context) bool { return ctx.Value(controlPlaneKey{}) == true }

// ForControlPlane returns the method for calls that no storage node may make.
func (m *Method[Request, Response]) ForControlPlane() *Method[Request, Response] {
	restricted := *m
	restricted.isControlPlaneOnly = true
	return &restricted
}

// isControlPlane describes the other end of a stream after its handshake. Calls within the process are trusted.
func (s *stream) isControlPlane() bool {
	if s.simulated != nil {
		return s.simulated.IsPeerControlPlane()
	}
	secure, isRemote := s.plaintext.(*tls.Conn)
	return !isRemote || pki.IsControlPlane(secure.ConnectionState().PeerCertificates[0])
}

// closeStorageConnections ends the connections that were accepted before the peer gained a control-plane role.
func (p *peerState) closeStorageConnections() {
	for index := range p.connections {
		if connection := p.connections[index].Load(); connection != nil {
			if stream := connection.stream.Load(); stream == nil || !stream.isControlPlane() {
				connection.cancel(errNotControlPlane)
			}
		}
	}
}

// NewTagFunction returns a MAC under this node's private key. All nodes of the control plane share theirs, and no storage node has it.
func (t *Transport) NewTagFunction() func(message []byte) []byte {
	return pki.NewTagFunction(&t.config.GetTLS().Certificates[0])
}
