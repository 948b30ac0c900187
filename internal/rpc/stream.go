package rpc

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rawtcp"
)

const (
	// handshakeTimeout bounds the TCP and TLS handshakes and the exchange of greetings.
	handshakeTimeout = 5 * time.Second
	readBufferSize   = 32 << 10
	// bulkReadBufferSize saves system calls on connections that carry chunks.
	bulkReadBufferSize = 256 << 10
)

var errOtherVersion = errors.New("refused a node of another version")

// socket saves the system call that TLS would make for each record, in both directions.
type socket struct {
	rawtcp.RecordConn
	reader *bufio.Reader
	// readCount increments whenever bytes arrive.
	readCount atomic.Uint64
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.reader.Read(buffer)
	s.readCount.Add(1)
	return count, err
}

// stream is an authenticated byte stream to a peer.
type stream struct {
	socket *socket
	// plaintext is the TLS connection, or the socket itself for calls within the process.
	plaintext net.Conn
	frames    frameReader
	// simulated is nil outside a simulation.
	simulated SimulatedConn
}

// greeting is the first line in each direction.
type greeting struct {
	// Version is the active format version, which also covers the frames and the meaning of every message.
	// NewestVersion is absent before version 4.
	Version, NewestVersion uint32
	Peer                   Peer
	Class                  Class
	History                History
	Identity               Identity
}

func (t *Transport) buildGreeting(class Class, history History) greeting {
	return greeting{
		Version: format.GetActive(), NewestVersion: format.Current,
		Peer: t.config.Self, Class: class, History: history, Identity: *t.identity.Load(),
	}
}

// recordGreeting takes the greeting of a peer that has been admitted.
func (t *Transport) recordGreeting(received greeting) {
	// At most one version is above the active one, so concurrent calls store the same.
	if received.Version > format.GetActive() {
		t.peerVersion.Store(received.Version)
	}
}

// GetHighestActiveVersion returns the highest format version that this node or a peer has activated.
// A node with an empty disk starts in the oldest one, and has no other evidence of a finalization until it has a map.
func (t *Transport) GetHighestActiveVersion() uint32 {
	return max(format.GetActive(), t.peerVersion.Load())
}

func (t *Transport) newStream(connection net.Conn) *stream {
	if t.config.UsesRawTCP {
		connection = rawtcp.Wrap(connection)
	}
	s := &socket{RecordConn: rawtcp.RecordConn{Conn: connection}, reader: bufio.NewReaderSize(connection, readBufferSize)}
	simulated, _ := connection.(SimulatedConn)
	return &stream{socket: s, plaintext: s, frames: frameReader{source: s}, simulated: simulated}
}

// performHandshake secures the stream and returns the peer's greeting. Both sides
// send first, so the greetings add no round trip for the server.
func (s *stream) performHandshake(ctx context.Context, secure net.Conn, own greeting) (greeting, error) {
	stop := context.AfterFunc(ctx, func() { _ = s.socket.Close() })
	defer stop()
	s.plaintext, s.frames.source = secure, secure
	if err := json.NewEncoder(secure).Encode(own); err != nil {
		return greeting{}, err
	}
	// The greeting is one TLS record, and Read never returns more than one.
	line := make([]byte, 4096)
	count, err := secure.Read(line)
	if err != nil {
		return greeting{}, err
	}
	var received greeting
	if err := json.Unmarshal(line[:count], &received); err != nil {
		return greeting{}, fmt.Errorf("decode greeting: %w", err)
	}
	if !format.CanServeWith(received.Version, received.NewestVersion) {
		return received, fmt.Errorf("%w: peer %s has protocol version %d, expected %d to %d; all nodes must run compatible releases",
			errOtherVersion, received.Peer.Name, received.Version, format.GetActive(), format.Current)
	}
	if own.Class == Bulk || received.Class == Bulk {
		s.socket.reader = bufio.NewReaderSize(s.socket.reader, bulkReadBufferSize)
	}
	return received, cmp.Or(own.Identity.checkCompatible(received), own.History.checkCompatible(received))
}

// maxWriteSize keeps the records of one system call in the CPU's cache.
const maxWriteSize = 256 << 10

// writeBuffer encrypts and writes frames, and then attachment.
func (s *stream) writeBuffer(frames, attachment []byte) error {
	if len(frames) <= rawtcp.MaxRecordSize && attachment == nil {
		_, err := s.plaintext.Write(frames)
		return err
	}
	for len(frames)+len(attachment) > 0 {
		piece := attachment[:min(len(attachment), maxWriteSize)]
		records, err := s.encryptBuffers(frames, piece)
		if err == nil {
			_, err = s.socket.Conn.Write(records)
		}
		if releaseBuffer(records); err != nil {
			return err
		}
		frames, attachment = nil, attachment[len(piece):]
	}
	return nil
}

// encryptBuffers returns the TLS records of first and second, which must be the next bytes on the socket.
func (s *stream) encryptBuffers(first, second []byte) (records []byte, err error) {
	size := len(first) + len(second)
	s.socket.SwapRecords(allocateBuffer(size + size/256 + 64)[:0]) // 22 bytes of overhead for each record
	if _, err = s.plaintext.Write(first); err == nil && len(second) > 0 {
		_, err = s.plaintext.Write(second)
	}
	return s.socket.SwapRecords(nil), err
}
