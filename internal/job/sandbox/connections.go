package sandbox

import (
	"io"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
)

// stageConnections gives descriptors to a group of processes, and then updates the channels behind them.
type stageConnections struct {
	*execution
	readers []channelReader
	// capture is the buffer that receives what the group writes to stdoutPipe, which is e.stdout from captureStart on.
	capture      *interpreter.Channel
	captureStart int
	// writesStdout is set if the group writes the task's own stdout.
	writesStdout bool
}

// channelReader is an open input file, or the read end of a pipe with a buffer's data.
type channelReader struct {
	channel    *interpreter.Channel
	descriptor int
	// isFed is set for the one pipe that e.feeder fills as the group reads.
	isFed bool
}

// openDescriptors returns the standard descriptors, and then those of the substitutions.
func (c *stageConnections) openDescriptors(channels interpreter.Channels, substitutions []*interpreter.Channel) (descriptors []int, err error) {
	descriptors = make([]int, len(channels), len(channels)+len(substitutions))
	for index, channel := range channels {
		switch channel.Kind {
		case interpreter.NullDevice:
			descriptors[index] = c.nullDevice
		case interpreter.OpenFile:
			descriptors[index] = channel.Descriptor
		case interpreter.TaskStderr:
			descriptors[index] = c.stderrPipe[1]
		case interpreter.TaskStdout:
			descriptors[index], c.writesStdout = c.stdoutPipe[1], true
		default:
			if index == 0 {
				descriptors[index], err = c.openReader(channel)
				break
			}
			// There is one pipe for output.
			c.needsRerun = c.needsRerun || c.capture != nil && c.capture != channel
			descriptors[index], c.capture = c.stdoutPipe[1], channel
		}
	}
	c.needsRerun = c.needsRerun || c.capture != nil && c.writesStdout
	for index := 0; index < len(substitutions) && err == nil; index++ {
		var descriptor int
		descriptor, err = c.openReader(substitutions[index])
		descriptors = append(descriptors, descriptor)
	}
	return descriptors, err
}

// openReader presents a channel with an unknown offset from its start, so that finish can tell whether it was read.
// A program can use a file without moving its offset, as wc -c does.
func (c *stageConnections) openReader(channel *interpreter.Channel) (descriptor int, err error) {
	if channel.HasUnknownOffset {
		channel.Offset, c.needsRerun = 0, c.needsRerun || channel.Kind == interpreter.InputFile
	}
	reader := channelReader{channel: channel}
	if channel.Kind == interpreter.InputFile {
		if reader.descriptor, err = openForReading(c.variables.InputFile); err == nil && channel.Offset > 0 {
			_, err = unix.Seek(reader.descriptor, int64(channel.Offset), io.SeekStart)
		}
	} else {
		reader.descriptor, reader.isFed, err = c.openPipe(channel.Data[channel.Offset:])
	}
	c.readers = append(c.readers, reader)
	return reader.descriptor, err
}

// openPipe returns the read end of a pipe that delivers data. One of a group's pipes may need e.feeder, because data does not fit.
func (c *stageConnections) openPipe(data []byte) (descriptor int, isFed bool, err error) {
	pipe, err := newPipe()
	if err != nil {
		return -1, false, err
	}
	var feeder pipeFeeder
	if err = feeder.start(pipe[1], data); feeder.pipe >= 0 && c.feeder.pipe < 0 {
		c.feeder, isFed = feeder, true
	} else if feeder.pipe >= 0 {
		c.needsRerun = true
		feeder.close()
	}
	return pipe[0], isFed, err
}

// finish is called when the group has ended, and its output has been read.
func (c *stageConnections) finish() error {
	for _, reader := range c.readers {
		channel := reader.channel
		offset, err := c.getOffset(reader)
		if closeAll(reader.descriptor); err != nil {
			return err
		}
		if offset != channel.Offset {
			c.needsRerun = c.needsRerun || channel.HasUnknownOffset || offset > len(channel.Data)
			// What a program leaves in a pipe depends on the timing of the writes.
			channel.Offset, channel.HasUnknownOffset = offset, channel.Kind == interpreter.Buffer && offset < len(channel.Data)
		}
	}
	if c.capture != nil && !c.needsRerun {
		c.writeChannel(c.capture, c.stdout[c.captureStart:])
		c.stdout = c.stdout[:c.captureStart]
	}
	return nil
}

func (c *stageConnections) getOffset(reader channelReader) (int, error) {
	if reader.channel.Kind == interpreter.Buffer {
		unreadSize, err := unix.IoctlGetUint32(reader.descriptor, unix.TIOCINQ)
		if reader.isFed {
			unreadSize += uint32(len(c.feeder.data))
		}
		return max(0, len(reader.channel.Data)-int(unreadSize)), err
	}
	if !c.isInterpreted {
		return reader.channel.Offset, nil // No other reader follows.
	}
	offset, err := unix.Seek(reader.descriptor, 0, io.SeekCurrent)
	return int(offset), err
}

// writeChannel writes for a filter or for the interpreter. If it cannot, the execution is void.
func (e *execution) writeChannel(channel *interpreter.Channel, data []byte) {
	ok := true
	switch channel.Kind {
	case interpreter.TaskStdout:
		e.stdout = append(e.stdout, data...)
		ok = len(e.stdout) <= maxProvisionalOutputBytes
	case interpreter.Buffer:
		channel.Data = append(channel.Data, data...)
		ok = len(channel.Data) <= maxProvisionalOutputBytes
	case interpreter.TaskStderr:
		if ok = len(e.stderr)+len(data) <= stderrLogBytes; ok {
			e.stderr, e.stderrSize = append(e.stderr, data...), e.stderrSize+int64(len(data))
		}
	case interpreter.OpenFile:
		count, _ := unix.Write(channel.Descriptor, data)
		ok = count == len(data)
	}
	e.needsRerun = e.needsRerun || !ok
}
