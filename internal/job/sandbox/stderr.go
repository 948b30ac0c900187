package sandbox

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/excerpt"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// stderrTailBytes is what a task's result keeps. The runner buffers between one and two times stderrLogBytes for the log.
	stderrTailBytes   = 4 << 10
	stderrLogBytes    = 64 << 10
	stderrBufferBytes = 2 * stderrLogBytes
)

// readStderr reports whether the pipe may hold more.
func (e *Execution) readStderr() bool {
	if excess := len(e.stderr) - stderrLogBytes; excess > stderrLogBytes/2 {
		_, _ = e.getEarlierStderr().Write(e.stderr[:excess])
		e.stderr = append(e.stderr[:0], e.stderr[excess:]...)
	}
	previousLength := len(e.stderr)
	e.stderr = readPipe(e.stderrPipe[0], e.stderr)
	e.stderrSize += int64(len(e.stderr) - previousLength)
	return len(e.stderr) == cap(e.stderr)
}

// getEarlierStderr returns the task's stderr that precedes e.stderr.
func (e *Execution) getEarlierStderr() *excerpt.Buffer {
	if e.stderrSize == int64(len(e.stderr)) {
		e.earlierStderr.Reset()
	}
	return &e.earlierStderr
}

// describeStderr follows the task's last read of stderr. The node may still fail a task that has succeeded here.
func (e *Execution) describeStderr(reply *sandboxpb.Reply) {
	reply.Stderr, reply.StderrSize = removeJavaNotices(e.stderr[max(0, len(e.stderr)-stderrTailBytes):]), e.stderrSize
	if int64(len(reply.Stderr)) < e.stderrSize && !e.isBatched {
		whole := e.getEarlierStderr()
		_, _ = whole.Write(e.stderr)
		reply.StderrHead, reply.StderrTail = whole.CopyParts()
	}
	if reply.Failure != nil {
		reply.Failure.Stderr, reply.Stderr = reply.Stderr, nil
	}
}

// copyStderr returns the known ends of the stderr of reply's task.
func copyStderr(reply *sandboxpb.Reply) (head, tail []byte) {
	if len(reply.StderrHead) > 0 {
		return bytes.Clone(reply.StderrHead), bytes.Clone(reply.StderrTail)
	}
	return nil, slices.Concat(reply.Stderr, reply.Failure.GetStderr())
}

// removeJavaNotices removes the lines that the sandbox's own default has caused, and that would make each Java task look suspect.
func removeJavaNotices(stderr []byte) []byte {
	if !bytes.Contains(stderr, []byte(javaNoticePrefix)) {
		return stderr
	}
	var kept []byte
	for line := range bytes.Lines(stderr) {
		if !bytes.HasPrefix(line, []byte(javaNoticePrefix)) {
			kept = append(kept, line...)
		}
	}
	return kept
}

// The log file holds a running task's recent stderr, which the node reads only if a user asks for it. Its
// header has the count of all bytes of stderr, the length of the data that follows, and the data's CRC-32.
const (
	logName        = "log"
	logHeaderBytes = 16
)

// writeLog updates the log file. Only the watchdog's checks call it, so a short task pays nothing. A full disk only loses the log.
func (e *Execution) writeLog() {
	if e.stderrSize == e.loggedSize {
		return
	}
	e.loggedSize = e.stderrSize
	data := e.stderr[max(0, len(e.stderr)-stderrLogBytes):]
	header := binary.LittleEndian.AppendUint64(nil, uint64(e.stderrSize))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(data)))
	header = binary.LittleEndian.AppendUint32(header, crc32.ChecksumIEEE(data))
	_, _ = unix.Pwritev(e.logFile, [][]byte{header, data}, 0)
}

func (e *Execution) clearLog() {
	if e.loggedSize > 0 {
		_, _ = unix.Pwrite(e.logFile, make([]byte, logHeaderBytes), 0)
	}
}

// ReadLog returns the end of the running task's stderr, and the size of all of it. It may be called during RunTask, and returns nothing
// if it meets an update.
func (s *Sandbox) ReadLog() (data []byte, size int64) {
	content, _ := os.ReadFile(s.logPath)
	if len(content) < logHeaderBytes {
		return nil, 0
	}
	data = content[logHeaderBytes:min(len(content), logHeaderBytes+int(binary.LittleEndian.Uint32(content[8:])))]
	if crc32.ChecksumIEEE(data) != binary.LittleEndian.Uint32(content[12:]) {
		return nil, 0
	}
	return data, int64(binary.LittleEndian.Uint64(content))
}
