package rpc

import (
	"cmp"
	"math"
	"os"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/rawtcp"
)

// initialWindowSegments is TCP_INIT_CWND.
const initialWindowSegments = 10

var restartsIdleConnections = sync.OnceValue(func() bool {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle") // The kernel's default is 1.
	return strings.TrimSpace(string(setting)) != "0"
})

// GetSendWindow returns the bytes that TCP would now send to id in one round trip between the sites.
// It returns math.MaxInt within a site, where further round trips cost little, and without a TCP connection.
func (t *Transport) GetSendWindow(id NodeID, class Class) int {
	connection, err := t.getConnection(id, class)
	if err != nil || connection.peer.identity.Load().Site == t.config.Self.Site {
		return math.MaxInt
	}
	stream := connection.stream.Load()
	if stream == nil {
		return math.MaxInt
	}
	if socket, hasDescriptor := stream.socket.Conn.(syscall.Conn); hasDescriptor {
		if raw, err := socket.SyscallConn(); err == nil {
			if info, err := rawtcp.GetInfo(raw); err == nil {
				return computeSendWindow(&info, restartsIdleConnections())
			}
		}
	}
	return math.MaxInt
}

// computeSendWindow anticipates the restart of RFC 5681, section 4.1, which the kernel applies only at the next send.
func computeSendWindow(info *unix.TCPInfo, restartsAfterIdle bool) int {
	segmentCount := info.Snd_cwnd
	if idleMicroseconds := uint64(info.Last_data_sent) * 1000; restartsAfterIdle && idleMicroseconds > uint64(info.Rto) {
		segmentCount = min(segmentCount, initialWindowSegments)
	}
	// Kernels before 5.4 do not report the receiver's window.
	return min(int(segmentCount)*int(info.Snd_mss), cmp.Or(int(info.Snd_wnd), math.MaxInt))
}
