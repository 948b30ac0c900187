package rpc_test

import (
	"bytes"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

func copyToAttachment(field protowire.Number, data []byte) rpc.Attachment {
	attachment := rpc.Attachment{Field: field, Slice: chunkpool.AllocateSlice(len(data))}
	copy(attachment.Data, data)
	return attachment
}

func appendField(message []byte, field protowire.Number, data []byte) []byte {
	if len(data) == 0 {
		return message
	}
	return protowire.AppendBytes(protowire.AppendTag(message, field, protowire.BytesType), data)
}

// Every sender releases its buffer at once, so a missing reference lets another call overwrite it.
func TestAttachmentArrivesAsTheLastField(t *testing.T) {
	_, client, server := startPair(t)
	method := rpc.NewMethod[payload, payload]("test.Attach", rpc.Data)
	method.HandlePooled(server, func(request *payload) (*payload, rpc.Attachment, error) {
		if start := len(request.data) - chunkpool.ChunkSize; start > 0 && len(request.data) <= chunkpool.Capacity {
			assert.Zero(t, uintptr(unsafe.Pointer(&request.data[start]))%4096, "a whole chunk is aligned")
		}
		return &payload{}, copyToAttachment(2, request.data), nil
	})
	var group sync.WaitGroup
	for round := range 4 {
		for index, size := range []int{0, 1, 16<<10 - 4, 16 << 10, 16<<10 + 1, 64 << 10, 600_000, 1 << 20, 2 << 20} {
			data, message := bytes.Repeat([]byte{byte(16*round + index)}, size), make([]byte, round%2*30_000)
			expected := appendField(nil, 2, appendField(bytes.Clone(message), 1, data))
			for _, caller := range []*rpc.Transport{client, server} {
				group.Add(1)
				attachment := copyToAttachment(1, data)
				checkResponse := func(response *payload, buffer *chunkpool.Buffer, err error) {
					defer group.Done()
					defer buffer.Release()
					if assert.NoError(t, err) {
						assert.True(t, bytes.Equal(expected, response.data), "size %d", size)
					}
				}
				method.StartPooled(caller, server.Self().ID, &payload{message}, attachment, checkResponse)
				attachment.Buffer.Release()
			}
		}
	}
	group.Wait()
}
