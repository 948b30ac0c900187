package agent

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/chunkpool"
)

func newAssetContent() []byte {
	content := make([]byte, 2*assetWindowSize*assetChunkSize+1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// copyThroughParent returns what copyChunks writes if each reply takes latency, has at most maxReplySize bytes, and ends by availableSize.
func copyThroughParent(t *testing.T, content []byte, latency time.Duration, maxReplySize, availableSize int) []byte {
	var output bytes.Buffer
	require.NoError(t, copyChunks(t.Context(), int64(len(content)), &output, func(offset int64) <-chan chunkpool.Slice {
		reply := make(chan chunkpool.Slice, 1)
		data := content[min(int(offset), availableSize):min(int(offset)+maxReplySize, availableSize)]
		time.AfterFunc(latency, func() { reply <- chunkpool.Slice{Data: data} })
		return reply
	}))
	return output.Bytes()
}

func TestChildRequestsAWindowOfChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, start := newAssetContent(), time.Now()
		require.True(t, bytes.Equal(content, copyThroughParent(t, content, time.Second, assetChunkSize, len(content))))
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestChildJoinsRepliesOfAnySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := newAssetContent()
		for _, maxReplySize := range []int{assetChunkSize / 2, 300_001, assetChunkSize - 1, assetChunkSize + 1} {
			require.True(t, bytes.Equal(content, copyThroughParent(t, content, time.Second, maxReplySize, len(content))), maxReplySize)
		}
	})
}

func TestChildKeepsThePrefixOfAFailedParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, availableSize := newAssetContent(), assetChunkSize+7
		require.True(t, bytes.Equal(content[:availableSize], copyThroughParent(t, content, time.Second, assetChunkSize, availableSize)))
		require.Empty(t, copyThroughParent(t, content, assetChunkTimeout+time.Second, assetChunkSize, len(content)))
	})
}

func TestCopyOfAnAssetFollowsItsDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, progress, copied := newAssetContent(), &assetProgress{}, make(chan error)
		var output bytes.Buffer
		go func() { copied <- progress.copyFile(t.Context(), int64(len(content)), &output) }()
		writer := &assetWriter{file: newTestSpool(t, 1<<30), progress: progress, output: io.Discard}
		require.NoError(t, writer.file.moveToDisk())
		defer writer.file.remove()
		for _, part := range [][]byte{content[:5], content[5 : len(content)-1]} {
			_, err := writer.Write(part)
			require.NoError(t, err)
			synctest.Wait()
			require.True(t, bytes.Equal(content[:writer.size], output.Bytes()))
		}
		progress.update("", 0, true)
		require.ErrorContains(t, <-copied, "failed to fetch")
	})
}
