package rpc

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredRequestsAreNotSent(t *testing.T) {
	var expiredIDs, sentIDs []uint64
	queue := (&Transport{}).newSendQueue()
	queue.expireCall = func(callID uint64, _ time.Duration) { expiredIDs = append(expiredIDs, callID) }
	attachment := Attachment{Field: 1}
	attachment.Data = make([]byte, 100_000)
	payloads := []encodable{errorText("small"), errorText(make([]byte, 2*smallBufferSize)), attach(&Empty{}, attachment)}
	var callID uint64
	for _, payload := range payloads {
		for _, timeout := range []time.Duration{0, time.Second, time.Hour} {
			callID++
			require.NoError(t, queue.enqueueFrame(frameHeader{kind: requestFrame, callID: callID, timeout: timeout}, payload))
		}
	}
	var sent bytes.Buffer
	for _, buffer := range queue.buffers {
		buffer.enqueueTime = buffer.enqueueTime.Add(-time.Minute)
		queue.dropExpiredRequests(&buffer)
		sent.Write(buffer.frames)
		sent.Write(buffer.attachment.Data)
	}
	for reader := (frameReader{source: &sent}); sent.Len() > 0; {
		header, _, err := reader.readFrame()
		require.NoError(t, err)
		sentIDs = append(sentIDs, header.callID)
	}
	require.Equal(t, []uint64{2, 5, 8}, expiredIDs)
	require.Equal(t, []uint64{1, 3, 4, 6, 7, 9}, sentIDs)
}
