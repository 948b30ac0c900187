package rpc

// A certificate says whether its holder belongs to the control plane, which is any role but storage. The control
// plane may call every method, and a storage node only those that are declared for it. A storage node's own
// certificate also proves its ID. With the certificate that storage nodes share, as with the control plane's, the
// ID is the greeting's claim.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/wait"
)

// revocationCheckInterval bounds the time for which a connection outlives the revocation of its certificate.
const revocationCheckInterval = 2 * time.Second

var (
	errNotControlPlane = errors.New("the node has a control-plane role, and the address answers with a storage node's certificate")
	errOtherNode       = errors.New("the certificate names another node")
)

// audience is the set of callers of a method.
type audience uint8

const (
	controlPlaneOnly audience = iota
	storageNodes
	joiningNodes
)

type controlPlaneKey struct{}

// IsControlPlaneCaller reports whether the caller of the handler that received ctx has the control plane's certificate.
func IsControlPlaneCaller(ctx context.Context) bool { return ctx.Value(controlPlaneKey{}) == true }

// ForStorageNodes returns the method for calls that storage nodes may make too, unless they have been removed.
func (m *Method[Request, Response]) ForStorageNodes() *Method[Request, Response] {
	return m.ForStorageNodesIf(nil)
}

// ForStorageNodesIf is ForStorageNodes for the requests that authorize accepts. It runs on the connection's reader.
func (m *Method[Request, Response]) ForStorageNodesIf(
	authorize func(from NodeID, request *Request) error,
) *Method[Request, Response] {
	opened := *m
	opened.audience, opened.authorize = storageNodes, authorize
	return &opened
}

// ForJoiningNodes returns the method for the calls by which a storage node registers, or learns that it has been
// removed.
func (m *Method[Request, Response]) ForJoiningNodes() *Method[Request, Response] {
	opened := *m
	opened.audience = joiningNodes
	return &opened
}

// authorizeStorageCall checks the request of a caller with a storage node's certificate.
func (m *Method[Request, Response]) authorizeStorageCall(t *Transport, from NodeID, request *Request) error {
	peer, _ := t.GetPeer(from)
	switch {
	case m.audience == controlPlaneOnly:
		return Errorf(Denied, "a storage node's certificate does not permit %s", m.name)
	case m.audience == storageNodes && (peer.IsRemoved || peer.IsControlPlane):
		return Errorf(Denied, "node %s has been removed or has other roles, so its certificate does not permit %s",
			peer.Name, m.name)
	case m.authorize != nil:
		if err := m.authorize(from, request); err != nil {
			return Errorf(Denied, "a storage node's certificate does not permit this %s: %w", m.name, err)
		}
	}
	return nil
}

// getPeerCertificate returns nil for a stream without TLS.
func (s *stream) getPeerCertificate() *x509.Certificate {
	if secure, isRemote := s.plaintext.(*tls.Conn); isRemote {
		return secure.ConnectionState().PeerCertificates[0]
	}
	return nil
}

// isControlPlane describes the other end of a stream after its handshake. Calls within the process are trusted.
func (s *stream) isControlPlane() bool {
	if s.simulated != nil {
		return s.simulated.IsPeerControlPlane()
	}
	certificate := s.getPeerCertificate()
	return certificate == nil || pki.IsControlPlane(certificate)
}

// checkPeerName compares a greeting with the certificate of the other end.
func (s *stream) checkPeerName(peer Peer) error {
	certificate := s.getPeerCertificate()
	if certificate == nil {
		return nil
	}
	if name := pki.GetNodeName(certificate); name != "" && (name != peer.Name || ComputeNodeID(name) != peer.ID) {
		return fmt.Errorf("%w: it is that of %s, and the peer claims to be %s", errOtherNode, name, peer.Name)
	}
	return nil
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

// closeWhenRevoked closes a stream to a storage node once its certificate is revoked. ctx ends with the stream.
func (t *Transport) closeWhenRevoked(ctx context.Context, s *stream) {
	secure, isRemote := s.plaintext.(*tls.Conn)
	if !isRemote || s.isControlPlane() {
		return
	}
	t.storageStreams.Store(s, secure.ConnectionState())
	context.AfterFunc(ctx, func() { t.storageStreams.Delete(s) })
	t.revocationMonitor.Do(func() { go t.monitorRevocations() })
}

func (t *Transport) monitorRevocations() {
	for wait.Sleep(t.ctx, revocationCheckInterval) == nil {
		verify := t.config.GetTLS().VerifyConnection
		for s, state := range t.storageStreams.Range {
			if err := verify(state.(tls.ConnectionState)); err != nil {
				socket := s.(*stream).socket
				t.config.Logger.Warn("closing a connection", "remote_address", socket.RemoteAddr(), "error", err)
				_ = socket.Close()
			}
		}
	}
}

// NewTagFunction returns a MAC under this node's private key. All nodes of the control plane share theirs, and no storage node has it.
func (t *Transport) NewTagFunction() func(message []byte) []byte {
	return pki.NewTagFunction(&t.config.GetTLS().Certificates[0])
}
