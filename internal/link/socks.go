package link

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
)

// The subset of RFC 1928 that the nodes use: CONNECT to an IPv4 address without authentication.
const (
	socksVersion        = 5
	socksConnect        = 1
	socksIPv4           = 1
	socksSucceeded      = 0
	socksNotAllowed     = 2
	socksRefused        = 5
	socksConnectRequest = 10 // bytes
)

// ServeSOCKS relays the connections of from. It connects only to addresses that findNode knows.
func (e *Emulator) ServeSOCKS(ctx context.Context, listener net.Listener, from Endpoint, findNode func(address string) (Endpoint, bool)) error {
	for {
		client, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer client.Close()
			address, err := readConnectRequest(client)
			if err != nil {
				return
			}
			to, known := findNode(address)
			if !known {
				writeConnectReply(client, socksNotAllowed)
				return
			}
			server, err := e.Dial(ctx, from, to, address)
			if err != nil {
				writeConnectReply(client, socksRefused)
				return
			}
			writeConnectReply(client, socksSucceeded)
			e.Relay(ctx, client, server, from, to)
		}()
	}
}

func readConnectRequest(client net.Conn) (address string, err error) {
	var buffer [255]byte
	if _, err := io.ReadFull(client, buffer[:2]); err != nil { // version, method count
		return "", err
	}
	if _, err := io.ReadFull(client, buffer[:buffer[1]]); err != nil {
		return "", err
	}
	if _, err := client.Write([]byte{socksVersion, 0}); err != nil {
		return "", err
	}
	request := buffer[:socksConnectRequest]
	if _, err := io.ReadFull(client, request); err != nil {
		return "", err
	}
	if request[0] != socksVersion || request[1] != socksConnect || request[3] != socksIPv4 {
		return "", errors.New("request is not a SOCKS5 CONNECT to an IPv4 address")
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:])).String(), nil
}

func writeConnectReply(client net.Conn, code byte) {
	_, _ = client.Write([]byte{socksVersion, code, 0, socksIPv4, 0, 0, 0, 0, 0, 0}) // The next read reports a broken connection.
}
