package trace

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxTransferBytes is the most that one call of the kernel transfers.
const maxTransferBytes = 0x7ffff000

type call struct {
	number    uint64
	arguments [6]uint64
}

// transfer is a call that moves the number of bytes in arguments[sizeIndex]. If hasBuffer is set, the argument before
// that is their address.
type transfer struct {
	call
	sizeIndex int
	hasBuffer bool
}

func newBufferTransfer(c call, sizeIndex int) []transfer { return []transfer{{c, sizeIndex, true}} }

// skipBytes returns what is left of transfers after count bytes.
func skipBytes(transfers []transfer, count uint64) []transfer {
	for len(transfers) > 0 {
		first := &transfers[0]
		size := first.arguments[first.sizeIndex]
		if count < size {
			if first.arguments[first.sizeIndex] -= count; first.hasBuffer {
				first.arguments[first.sizeIndex-1] += count
			}
			break
		}
		transfers, count = transfers[1:], count-size
	}
	return transfers
}

// listRemainder returns the calls that transfer what c, whose result is count, would still have transferred without a
// signal. It returns an error if no calls can do so.
func (t tracee) listRemainder(c call, count uint64) ([]transfer, error) {
	transfers, err := t.listTransfers(c, count)
	limit := uint64(maxTransferBytes)
	for index := range transfers {
		size := &transfers[index].arguments[transfers[index].sizeIndex]
		*size = min(*size, limit)
		limit -= *size
	}
	return skipBytes(transfers, count), err
}

// listTransfers returns nothing for a call that may also be short without a signal, and whose remainder could block.
func (t tracee) listTransfers(c call, count uint64) ([]transfer, error) {
	a := c.arguments
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_SENDTO:
		return newBufferTransfer(c, 2), nil
	case unix.SYS_GETRANDOM:
		return newBufferTransfer(c, 1), nil
	case unix.SYS_WRITEV:
		return t.splitVector(call{unix.SYS_WRITE, a}, a[1], a[2])
	case unix.SYS_PWRITEV2:
		if int64(a[3]) == -1 && a[5]&unix.RWF_NOWAIT == 0 {
			return t.splitVector(call{unix.SYS_WRITE, a}, a[1], a[2])
		}
	case unix.SYS_READ, unix.SYS_PREAD64: // The devices are /dev/zero and its like, which have no offset.
		if count < a[2] && t.hasDescriptorType(a[0], fs.ModeCharDevice) {
			return newBufferTransfer(c, 2), nil
		}
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		if t.hasDescriptorType(a[0], fs.ModeCharDevice) {
			return t.splitVector(call{unix.SYS_READ, a}, a[1], a[2])
		}
	case unix.SYS_RECVFROM:
		if t.waitsForAll(a[0], a[3]) {
			return newBufferTransfer(c, 2), nil
		}
	case unix.SYS_SENDMSG: // Its control messages have left with the first byte.
		return t.splitMessage(call{unix.SYS_SENDTO, [6]uint64{0: a[0], 3: a[2]}}, a[1])
	case unix.SYS_RECVMSG:
		if t.waitsForAll(a[0], a[2]) {
			return t.splitMessage(call{unix.SYS_RECVFROM, [6]uint64{0: a[0], 3: a[2]}}, a[1])
		}
	case unix.SYS_SENDFILE: // Like splice, it returns once it has filled a pipe.
		if !t.hasDescriptorType(a[0], fs.ModeNamedPipe) {
			return []transfer{{call: c, sizeIndex: 3}}, nil
		}
	case unix.SYS_SPLICE:
		if !t.hasDescriptorType(a[2], fs.ModeNamedPipe) {
			c.arguments[5] |= unix.SPLICE_F_NONBLOCK // The call ends when its input pipe is empty.
			return []transfer{{call: c, sizeIndex: 4}}, nil
		}
	case unix.SYS_COPY_FILE_RANGE:
		return []transfer{{call: c, sizeIndex: 4}}, nil
	case unix.SYS_SENDMMSG, unix.SYS_RECVMMSG:
		mayBeShort := a[3]&(unix.MSG_DONTWAIT|unix.MSG_WAITFORONE) != 0 || t.isNonblocking(a[0])
		if count < min(a[2], maxVectorLength) && !mayBeShort {
			return nil, errors.New("a blocking sendmmsg or recvmmsg")
		}
	case unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS:
		if count < a[1] {
			return nil, errors.New("io_getevents with min_nr above 1")
		}
	}
	return nil, nil
}

func (t tracee) waitsForAll(descriptor, flags uint64) bool {
	return flags&(unix.MSG_WAITALL|unix.MSG_PEEK) == unix.MSG_WAITALL && t.isStreamSocket(descriptor)
}

// maxVectorLength is the kernel's UIO_MAXIOV.
const maxVectorLength = 1024

var errUnreadableVector = errors.New("a vectored call of a process whose memory cannot be read")

// splitVector returns one copy of scalar for each struct iovec at address, so the tracee's memory need not be changed.
func (t tracee) splitVector(scalar call, address, length uint64) (transfers []transfer, _ error) {
	words, isReadable := t.readWords(address, 2*int(min(uint32(length), maxVectorLength)))
	if !isReadable {
		return nil, errUnreadableVector
	}
	for segment := range slices.Chunk(words, 2) {
		copy(scalar.arguments[1:], segment)
		transfers = append(transfers, newBufferTransfer(scalar, 2)...)
	}
	return transfers, nil
}

// splitMessage takes the address of a struct msghdr.
func (t tracee) splitMessage(scalar call, address uint64) ([]transfer, error) {
	const vectorIndex, lengthIndex, controlIndex = 2, 3, 4
	header, isReadable := t.readWords(address, controlIndex+1)
	if !isReadable {
		return nil, errUnreadableVector
	}
	if scalar.number == unix.SYS_RECVFROM && header[controlIndex] != 0 {
		return nil, nil // Such a call also ends at each control message, which recvfrom would discard.
	}
	return t.splitVector(scalar, header[vectorIndex], header[lengthIndex])
}

// getTimeout returns the timeout of a call that fails with EINTR, and its result at the timeout. That of a socket is
// not in the arguments, and counts as unlimited.
func (t tracee) getTimeout(c call) (_ time.Duration, result int64) {
	a, address := c.arguments, uint64(0)
	switch {
	case isEpollWait(c.number) && int32(a[3]) >= 0:
		return time.Duration(int32(a[3])) * time.Millisecond, 0
	case c.number == unix.SYS_EPOLL_PWAIT2:
		address = a[3]
	case c.number == unix.SYS_IO_GETEVENTS:
		address = a[4]
	case c.number == unix.SYS_RT_SIGTIMEDWAIT:
		address, result = a[2], -int64(unix.EAGAIN)
	case c.number == unix.SYS_SEMTIMEDOP:
		address, result = a[3], -int64(unix.EAGAIN)
	}
	if timespec, isReadable := t.readWords(address, 2); isReadable && timespec[0] < math.MaxInt32 {
		return time.Duration(timespec[0])*time.Second + time.Duration(timespec[1]), result
	}
	return math.MaxInt64, 0
}
