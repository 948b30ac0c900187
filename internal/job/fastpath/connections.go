package fastpath

import (
	"io"

	"github.com/mobula-store/mobula/internal/job/sandbox"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
)

// stageConnections gives descriptors to a group of processes, and then updates the channels behind them.
type stageConnections struct {
	*execution
	readers []channelReader
	// capture is the buffer that receives what the group writes to the pipe of the task's stdout, from captureStart on.
	capture      *interpreter.Channel
	captureStart int
	// writesStdout is set if the group writes the task's own stdout.
	writesStdout bool
}

// channelReader is an open input file, or the read end of a pipe with a buffer's data.
type channelReader struct {
	channel    *interpreter.Channel
	descriptor int
	// isFed is set for the one pipe that the sandbox fills as the group reads.
	isFed bool
}

// openDescriptors returns the standard descriptors, and then those of the substitutions.
func (c *stageConnections) openDescriptors(channels interpreter.Channels, substitutions []*interpreter.Channel) (descriptors []int, err error) {
	descriptors = make([]int, len(channels), len(channels)+len(substitutions))
	stdout, stderr := c.GetOutputPipes()
	for index, channel := range channels {
		switch channel.Kind {
		case interpreter.NullDevice:
			descriptors[index] = c.GetNullDevice()
		case interpreter.OpenFile:
			descriptors[index] = channel.Descriptor
		case interpreter.TaskStderr:
			descriptors[index] = stderr
		case interpreter.TaskStdout:
			descriptors[index], c.writesStdout = stdout, true
		default:
			if index == 0 {
				descriptors[index], err = c.openReader(channel)
				break
			}
			// There is one pipe for output.
			c.requireRerunIf(c.capture != nil && c.capture != channel)
			descriptors[index], c.capture = stdout, channel
		}
	}
	c.requireRerunIf(c.capture != nil && c.writesStdout)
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
		channel.Offset = 0
		c.requireRerunIf(channel.Kind == interpreter.InputFile)
	}
	reader := channelReader{channel: channel}
	if channel.Kind == interpreter.InputFile {
		if reader.descriptor, err = c.OpenInputFile(); err == nil && channel.Offset > 0 {
			_, err = unix.Seek(reader.descriptor, int64(channel.Offset), io.SeekStart)
		}
	} else {
		reader.descriptor, reader.isFed, err = c.OpenDataPipe(channel.Data[channel.Offset:])
	}
	c.readers = append(c.readers, reader)
	return reader.descriptor, err
}

// finish is called when the group has ended, and its output has been read.
func (c *stageConnections) finish() error {
	for _, reader := range c.readers {
		channel := reader.channel
		offset, err := c.getOffset(reader)
		if unix.Close(reader.descriptor); err != nil {
			return err
		}
		if offset != channel.Offset {
			c.requireRerunIf(channel.HasUnknownOffset || offset > len(channel.Data))
			// What a program leaves in a pipe depends on the timing of the writes.
			channel.Offset, channel.HasUnknownOffset = offset, channel.Kind == interpreter.Buffer && offset < len(channel.Data)
		}
	}
	if c.capture != nil && !c.NeedsRerun() {
		c.writeChannel(c.capture, c.CutStdout(c.captureStart))
	}
	return nil
}

func (c *stageConnections) getOffset(reader channelReader) (int, error) {
	if reader.channel.Kind == interpreter.Buffer {
		unreadSize, err := unix.IoctlGetUint32(reader.descriptor, unix.TIOCINQ)
		if reader.isFed {
			unreadSize += uint32(c.GetUnfedSize())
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
	switch channel.Kind {
	case interpreter.TaskStdout:
		e.WriteStdout(data)
	case interpreter.Buffer:
		channel.Data = append(channel.Data, data...)
		e.requireRerunIf(len(channel.Data) > sandbox.MaxProvisionalOutputBytes)
	case interpreter.TaskStderr:
		e.WriteStderr(data)
	case interpreter.OpenFile:
		e.writeFile(channel, data)
	}
}
