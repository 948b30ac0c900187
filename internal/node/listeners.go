package node

import (
	"fmt"
	"net"
	"sync"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rawtcp"
	"github.com/mobula-store/mobula/internal/rpc"
)

// runListener runs serve in the background. Its error stops the node.
func (n *Node) runListener(name string, serve func() error) {
	go func() {
		if err := serve(); err != nil {
			n.reportFailure(fmt.Errorf("%s listener: %w", name, err))
		}
	}()
}

// reportFailure makes Run stop the node and return the first such error.
func (n *Node) reportFailure(err error) {
	select {
	case n.failure <- err:
	default:
	}
}

// openListeners binds the ports before the slow steps, so that a port conflict is reported at once.
func (n *Node) openListeners() (err error) {
	if n.config.Listener == nil {
		if n.config.Listener, err = rpc.Listen(n.config.ListenAddress); err != nil {
			return fmt.Errorf("RPC listener: %w", err)
		}
	}
	n.config.Listener = n.closeWithNode(n.config.Listener)
	if !n.config.hasRole(clusterpb.Role_ROLE_GATEWAY) {
		return nil
	}
	if n.config.HTTPListenAddress == "" {
		n.config.HTTPListenAddress = DefaultHTTPListenAddress
	}
	if n.config.HTTPListener, err = n.openListener(n.config.HTTPListener, n.config.HTTPListenAddress); err != nil {
		return fmt.Errorf("HTTP listener: %w", err)
	}
	if n.config.usesRawTCP() {
		n.config.HTTPListener = rawtcp.WrapListener(n.config.HTTPListener)
	}
	plainListener, scheme := n.config.HTTPListener, "https"
	if err := n.secureHTTPListener(); err != nil {
		return err
	}
	if n.config.HTTPListener == plainListener {
		scheme = "http"
	}
	n.logger.Info("gateway listening", "endpoint", scheme+"://"+plainListener.Addr().String())
	return nil
}

// openListener listens on address unless listener is set. The result is closed with the node.
func (n *Node) openListener(listener net.Listener, address string) (_ net.Listener, err error) {
	if listener == nil {
		if listener, err = net.Listen("tcp", address); err != nil {
			return nil, err
		}
	}
	return n.closeWithNode(listener), nil
}

func (n *Node) closeWithNode(listener net.Listener) net.Listener {
	listener = &onceClosedListener{listener, sync.OnceValue(listener.Close)}
	n.addCloser(func() { _ = listener.Close() }) // Its server has usually closed it.
	return listener
}

// onceClosedListener makes a second Close wait for the first, so that the port is free when Node.Close returns.
type onceClosedListener struct {
	net.Listener
	closeOnce func() error
}

func (l *onceClosedListener) Close() error { return l.closeOnce() }

// usesRawTCP is false for a storage node without the metadata role, which gained nothing from it under load.
func (c *Config) usesRawTCP() bool {
	return c.hasRole(clusterpb.Role_ROLE_METADATA) || !c.hasRole(clusterpb.Role_ROLE_STORAGE)
}
