package admission

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/wait"
)

// maxConnectionCount is twice the requests that the limiters of reads and of writes admit together.
const maxConnectionCount = 4 * maxConcurrentRequests

// ConnectionLimiter bounds the connections of an http.Server. Past capacity every waiting request holds one,
// and without a bound they take the file descriptors of the node's databases, copies and peers.
type ConnectionLimiter struct {
	limit int
	// changed is notified if a connection has become idle or has ended.
	changed chan struct{}

	mutex sync.Mutex
	// elements maps each open connection to its element of idle, or to nil while it is in use.
	elements map[net.Conn]*list.Element
	// idle holds elements of type net.Conn, the longest idle first.
	idle list.List
}

// NewConnectionLimiter returns a limiter that leaves half of the process's file descriptors to other uses.
func NewConnectionLimiter() *ConnectionLimiter { return newConnectionLimiter(getConnectionLimit()) }

func getConnectionLimit() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // It fails only for a bad pointer.
	return int(min(files.Cur/2, maxConnectionCount))
}

func newConnectionLimiter(limit int) *ConnectionLimiter {
	return &ConnectionLimiter{limit: limit, changed: make(chan struct{}, 1), elements: map[net.Conn]*list.Element{}}
}

// RecordState is the server's ConnState, which the accepting goroutine calls for a new connection. At the limit that
// replaces the longest idle one. If none is idle, it waits, as do the connections in the kernel's queue behind it.
func (l *ConnectionLimiter) RecordState(connection net.Conn, state http.ConnState) {
	if state == http.StateNew {
		l.admitConnection(connection)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isOpen := l.elements[connection]
	if !isOpen {
		return
	}
	if element != nil {
		l.idle.Remove(element)
	}
	switch state {
	case http.StateActive:
		l.elements[connection] = nil
		return
	case http.StateIdle:
		l.elements[connection] = l.idle.PushBack(connection)
	default:
		delete(l.elements, connection)
	}
	wait.Notify(l.changed)
}

// admitConnection closes connection after maxQueueDelay, because the server's shutdown waits for this goroutine.
func (l *ConnectionLimiter) admitConnection(connection net.Conn) {
	for deadline := time.Now().Add(maxQueueDelay); !l.tryAdd(connection); {
		select {
		case <-l.changed:
		case <-time.After(time.Until(deadline)):
			closeSocket(connection)
			return
		}
	}
}

func (l *ConnectionLimiter) tryAdd(connection net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.elements) >= l.limit {
		if l.idle.Len() == 0 {
			return false
		}
		oldest := l.idle.Remove(l.idle.Front()).(net.Conn)
		delete(l.elements, oldest)
		go closeSocket(oldest)
	}
	l.elements[connection] = nil
	return true
}

// closeSocket omits the alert of TLS, whose write can block.
func closeSocket(connection net.Conn) {
	if wrapper, isWrapped := connection.(interface{ NetConn() net.Conn }); isWrapped {
		connection = wrapper.NetConn()
	}
	_ = connection.Close() // The server's next read reports the close.
}
