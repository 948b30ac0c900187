package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// A frame on a Unix stream socket is a 4-byte little-endian length and a message. Descriptors
// travel with its first byte. Each socket carries one direction only: a reader that also wrote
// would be woken each time its peer consumed a frame.
const (
	frameHeaderBytes    = 4
	maxFrameBytes       = 16 << 20
	maxFrameDescriptors = 8
	initialFrameBytes   = 128 << 10
)

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// frameWriter sends on a blocking socket.
type frameWriter struct {
	socket int
	buffer []byte
}

func (w *frameWriter) send(m message, descriptors ...int) error {
	size := m.SizeVT()
	w.buffer = slices.Grow(w.buffer[:0], frameHeaderBytes+size)[:frameHeaderBytes+size]
	binary.LittleEndian.PutUint32(w.buffer, uint32(size))
	if _, err := m.MarshalToSizedBufferVT(w.buffer[frameHeaderBytes:]); err != nil {
		return err
	}
	return sendAll(w.socket, w.buffer, descriptors)
}

func sendAll(socket int, data []byte, descriptors []int) error {
	var rights []byte
	if len(descriptors) > 0 {
		rights = unix.UnixRights(descriptors...)
	}
	for len(data) > 0 {
		count, _, err := tryTransfer(unix.SYS_SENDMSG, socket, data, rights, unix.MSG_NOSIGNAL)
		if errors.Is(err, unix.EAGAIN) {
			count, err = unix.SendmsgN(socket, data, rights, nil, unix.MSG_NOSIGNAL)
		}
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return err
		}
		data, rights = data[count:], nil
	}
	return nil
}

// tryTransfer calls sendmsg or recvmsg without blocking, and so without telling the Go
// scheduler. That would wake its monitor thread, which then polls until the process is idle again.
func tryTransfer(call uintptr, socket int, data, control []byte, flags uintptr) (count, controlCount int, err error) {
	header := unix.Msghdr{Iov: new(newIovec(data)), Iovlen: 1, Control: unsafe.SliceData(control), Controllen: uint64(len(control))}
	result, _, errno := unix.RawSyscall(call, uintptr(socket), uintptr(unsafe.Pointer(&header)), flags|unix.MSG_DONTWAIT)
	if errno != 0 {
		return 0, 0, errno
	}
	return int(result), int(header.Controllen), checkRights(control[:header.Controllen], int(header.Flags))
}

var errDescriptorsDropped = errors.New("the descriptors of a message were not received: too many open files")

// checkRights closes the descriptors in control if the kernel has dropped others. recvmsg reports that only in its flags.
func checkRights(control []byte, flags int) error {
	if flags&unix.MSG_CTRUNC == 0 {
		return nil
	}
	closeAll(parseRights(control)...)
	return errDescriptorsDropped
}

// frameReader receives frames. It relies on the protocol: a frame is followed at once by
// another only if it carries descriptors, and the kernel ends a read after those.
type frameReader struct {
	// receive blocks until it has data, and returns the byte counts of data and control.
	receive func(data, control []byte) (int, int, error)
	buffer  []byte
	control []byte
}

// read decodes the next frame. The bytes fields of m refer to the reader's buffer until the next call. Its strings are copies.
func (r *frameReader) read(m message) (descriptors []int, err error) {
	if r.buffer == nil {
		r.buffer, r.control = make([]byte, initialFrameBytes), make([]byte, unix.CmsgSpace(4*maxFrameDescriptors))
	}
	length, end := 0, frameHeaderBytes
	for length < end {
		window := r.buffer[length:]
		if length >= frameHeaderBytes {
			window = r.buffer[length:end]
		}
		count, controlCount, err := r.receive(window, r.control)
		if err == nil && count == 0 {
			err = io.EOF
		}
		if err != nil {
			closeAll(descriptors...)
			return nil, err
		}
		descriptors = append(descriptors, parseRights(r.control[:controlCount])...)
		if length += count; length >= frameHeaderBytes {
			end = frameHeaderBytes + int(binary.LittleEndian.Uint32(r.buffer))
		}
		if end > maxFrameBytes || length > end {
			closeAll(descriptors...)
			return nil, fmt.Errorf("received %d bytes for a frame of %d", length, end)
		}
		if end > len(r.buffer) {
			r.buffer = append(r.buffer, make([]byte, end-len(r.buffer))...)
		}
	}
	return descriptors, decodeFrame(r.buffer[frameHeaderBytes:end], m)
}

// decodeFrame copies all but the contents of a task's messages. Any cache may keep a string, so none may change with the buffer.
func decodeFrame(frame []byte, m message) (err error) {
	switch m := m.(type) {
	case *sandboxpb.Request:
		err = m.UnmarshalVTUnsafe(frame)
		cloneRequestStrings(m)
	case *sandboxpb.Reply:
		err = m.UnmarshalVTUnsafe(frame)
		cloneReplyStrings(m)
	default:
		err = m.UnmarshalVT(frame)
	}
	return err
}

func cloneRequestStrings(request *sandboxpb.Request) {
	for index, variable := range request.Variables {
		request.Variables[index] = strings.Clone(variable)
	}
	for _, file := range request.Sources {
		file.Source = strings.Clone(file.Source)
	}
	for _, member := range request.Batch {
		cloneRequestStrings(member)
	}
}

func cloneReplyStrings(reply *sandboxpb.Reply) {
	if reply.Failure != nil {
		reply.Failure.Code = strings.Clone(reply.Failure.Code)
	}
	for _, member := range reply.Batch {
		cloneReplyStrings(member)
	}
}

func parseRights(control []byte) []int {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(messages) == 0 {
		return nil
	}
	descriptors, _ := unix.ParseUnixRights(&messages[0])
	return descriptors
}

func receiveMessage(socket int, data, control []byte) (count, controlCount int, err error) {
	for {
		var flags int
		if count, controlCount, flags, _, err = unix.Recvmsg(socket, data, control, unix.MSG_CMSG_CLOEXEC); err == nil {
			err = checkRights(control[:controlCount], flags)
		}
		if !errors.Is(err, unix.EINTR) {
			return count, controlCount, err
		}
	}
}

func newSocketPair(kind int) ([2]int, error) {
	return unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
}

// newPipe returns a blocking pipe's read and write descriptors.
func newPipe() (ends [2]int, err error) {
	err = unix.Pipe2(ends[:], unix.O_CLOEXEC)
	return ends, err
}

func closeAll(descriptors ...int) {
	for _, descriptor := range descriptors {
		if descriptor >= 0 {
			unix.Close(descriptor)
		}
	}
}
