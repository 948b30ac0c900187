package rpc

import (
	"crypto/tls"
	"net"
)

// SimulatedConn connects two nodes of one process. Only a test's Dial function and listener can supply one.
// It gets no TLS, whose handshakes would take most of a simulation's CPU time. Each Read must end where a Write ended.
type SimulatedConn interface {
	net.Conn
	// IsPeerControlPlane replaces the certificate of the other end.
	IsPeerControlPlane() bool
	// ObserveRequest precedes the handler of each request. While it blocks, the connection delivers nothing.
	ObserveRequest(request any)
}

// secureStream returns the socket of s under TLS. newConn is tls.Client or tls.Server.
func (t *Transport) secureStream(s *stream, newConn func(net.Conn, *tls.Config) *tls.Conn) net.Conn {
	if s.simulated != nil {
		return s.socket
	}
	return newConn(s.socket, t.config.GetTLS())
}
