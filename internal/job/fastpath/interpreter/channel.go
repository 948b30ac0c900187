package interpreter

// minPipeBytes is what a pipe is sure to take without a reader, however the writes are cut.
const minPipeBytes = 32 << 10

// ChannelKind says what a descriptor refers to.
type ChannelKind int

const (
	NullDevice ChannelKind = iota
	// AdjacentStage is the pipe from the previous stage as descriptor 0, and the pipe to the next as 1 or 2.
	AdjacentStage
	TaskStdout
	TaskStderr
	// InputFile is $MOBULA_INPUT_FILE.
	InputFile
	// Buffer is a pipe whose writer ends before its reader starts.
	Buffer
	// OpenFile is one of the host's descriptors.
	OpenFile
)

// Channel is an open file description. Descriptors that share an offset share a Channel.
type Channel struct {
	Kind ChannelKind
	// Data is all that a Buffer has received, or the content of a small InputFile. Offset is where the next read starts.
	Data   []byte
	Offset int
	// HasUnknownOffset is set if a reader would have taken more than it needed, by an amount that depends on timing or on its buffers.
	HasUnknownOffset bool
	Descriptor       int
}

// MayBlockWriter reports whether the reader of a Buffer has left data for which a concurrent writer might have waited, until SIGPIPE ended it.
// Otherwise, running the writer first is one of the orders in which the kernel could have run the two.
func (c *Channel) MayBlockWriter() bool {
	return len(c.Data) > minPipeBytes && (c.Offset < len(c.Data) || c.HasUnknownOffset)
}

// Channels is indexed by descriptor.
type Channels [3]*Channel

var adjacentStage = &Channel{Kind: AdjacentStage}

// connectStage returns the channels of the stage with this index, in a pipeline whose own are c.
func (c Channels) connectStage(index, stageCount int) Channels {
	if index > 0 {
		c[0] = adjacentStage
	}
	if index < stageCount-1 {
		c[1] = adjacentStage
	}
	return c
}

// Resolve replaces each AdjacentStage with input or output.
func (c Channels) Resolve(input, output *Channel) Channels {
	for descriptor, replacement := range (Channels{input, output, output}) {
		if c[descriptor].Kind == AdjacentStage {
			c[descriptor] = replacement
		}
	}
	return c
}

// OpenInput returns a new channel at the start of $MOBULA_INPUT_FILE.
func (v Variables) OpenInput() *Channel { return &Channel{Kind: InputFile, Data: v.InputData} }
