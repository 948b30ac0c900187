package rpc

// Chunks of large blobs are not copied into or out of messages. An attachment is encrypted from its owner's buffer, and
// follows its message as the last field, so the receiver decodes an ordinary message. The receiver reads that into the
// end of a pooled buffer, which leaves a whole chunk aligned for a direct write. See journal/bulk-cpu.md.

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rawtcp"
)

// pooledCallBit marks the ID of a call whose large request or response is read into a pooled buffer.
const pooledCallBit = 1 << 62

// Attachment is the value of a message's bytes field, which the message itself leaves empty.
type Attachment struct {
	Field protowire.Number
	chunkpool.Slice
}

// attachedMessage encodes a message and the tag of its attachment, and also the attachment if that is small.
type attachedMessage struct {
	message    encodable
	attachment Attachment
}

func attach(message encodable, attachment Attachment) encodable {
	if len(attachment.Data) == 0 {
		return message
	}
	return &attachedMessage{message, attachment}
}

// getUnencodedBytes returns what follows the encoding of payload in its frame.
func getUnencodedBytes(payload encodable) chunkpool.Slice {
	if m, isAttached := payload.(*attachedMessage); isAttached && len(m.attachment.Data) > rawtcp.MaxRecordSize {
		return m.attachment.Slice
	}
	return chunkpool.Slice{}
}

func (m *attachedMessage) SizeVT() int {
	fieldSize := protowire.SizeTag(m.attachment.Field) + protowire.SizeBytes(len(m.attachment.Data))
	return m.message.SizeVT() + fieldSize - len(getUnencodedBytes(m).Data)
}

func (m *attachedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	encoded := buffer[:m.message.SizeVT()]
	_, err := m.message.MarshalToSizedBufferVT(encoded)
	encoded = protowire.AppendTag(encoded, m.attachment.Field, protowire.BytesType)
	encoded = protowire.AppendVarint(encoded, uint64(len(m.attachment.Data)))
	copy(buffer[len(encoded):], m.attachment.Data)
	return len(buffer), err
}

// allocatePayload returns the memory for a frame's payload, and its buffer if that is pooled.
func allocatePayload(callID uint64, size uint32) ([]byte, *chunkpool.Buffer) {
	if callID&pooledCallBit == 0 {
		return make([]byte, size), nil
	}
	payload := chunkpool.AllocateSlice(int(size))
	return payload.Data, payload.Buffer
}

// StartPooled is Start for a method with chunks. It takes its own reference to the attachment, which may be empty.
// The response's strings and bytes are valid until done or its successor releases buffer.
func (m *Method[Request, Response]) StartPooled(
	t *Transport, node NodeID, request *Request, attachment Attachment,
	done func(response *Response, buffer *chunkpool.Buffer, err error),
) {
	payload := attach(any(request).(encodable), attachment)
	err := m.startCall(t, node, pooledCallBit, payload, func(received chunkpool.Slice, err error) {
		response, err := m.decodeResponse(received.Data, err)
		done(response, received.Buffer, err)
	})
	if err != nil {
		go done(nil, nil, err)
	}
}

// HandlePooled is Handle for a method with chunks. The request's strings and bytes are valid only until serve returns.
// The transport takes over the reference to the attachment that serve returns.
func (m *Method[Request, Response]) HandlePooled(t *Transport, serve func(*Request) (*Response, Attachment, error)) {
	m.registerHandler(t, func(connection *inboundConnection, header frameHeader, request *Request) {
		t.runConcurrently(func() {
			response, attachment, err := serve(request)
			connection.sendResponse(header, attach(any(response).(encodable), attachment), err)
			attachment.Buffer.Release()
			header.buffer.Release()
		})
	})
}
