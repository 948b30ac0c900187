package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
)

func listKeys(t *testing.T, c *client.Client, bucket string, options client.ListOptions) (keys []string) {
	for object, err := range c.ListObjects(t.Context(), bucket, options) {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

func TestKeysAreLiteral(t *testing.T) {
	t.Parallel()
	c, bucket := newBucket(t)
	keys := []string{"a b+c", "100%25", "q?x=1#y", "../up", "a//b", "/lead", "<&>\"'", "line\r\nbreak", "bell\a", "é/日本", " pad ", "."}
	for _, key := range keys {
		_, err := c.PutObject(t.Context(), bucket, key, []byte(key), client.PutOptions{})
		require.NoError(t, err, key)
		require.NoError(t, c.CopyObject(t.Context(), bucket, key, bucket, "copy"), key)
		data, _, err := c.GetObject(t.Context(), bucket, "copy")
		require.NoError(t, err, key)
		assert.Equal(t, key, string(data))
		status, err := c.StatObject(t.Context(), bucket, key)
		require.NoError(t, err, key)
		assert.EqualValues(t, len(key), status.Size)
		assert.Equal(t, []string{key}, listKeys(t, c, bucket, client.ListOptions{Prefix: key})[:1])
	}
	// An XML encoder would turn "bell\a" into this key.
	const bystander = "bell\ufffd"
	_, err := c.PutObject(t.Context(), bucket, bystander, nil, client.PutOptions{})
	require.NoError(t, err)
	require.NoError(t, c.DeleteObjects(t.Context(), bucket, append(keys, "copy")))
	assert.Equal(t, []string{bystander}, listKeys(t, c, bucket, client.ListOptions{}))
}

func TestEmptyKeyDoesNotAddressBucket(t *testing.T) {
	t.Parallel()
	c, bucket := newBucket(t)
	require.ErrorContains(t, c.DeleteObject(t.Context(), bucket, ""), "empty")
	assert.Empty(t, listKeys(t, c, bucket, client.ListOptions{}))
	_, err := c.HeadObject(t.Context(), bucket, "absent")
	assert.True(t, client.IsNotFound(err), err)
}

func TestListsAndDeletesSeveralPages(t *testing.T) {
	t.Parallel()
	c, bucket := newBucket(t)
	var keys []string
	var group errgroup.Group
	group.SetLimit(100)
	for index := range 1100 {
		key := fmt.Sprintf("%04d%s", index, []string{"", "/x"}[index%2])
		keys = append(keys, key)
		group.Go(func() error {
			_, err := c.PutObject(t.Context(), bucket, key, nil, client.PutOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
	assert.Equal(t, keys, listKeys(t, c, bucket, client.ListOptions{}))
	grouped := listKeys(t, c, bucket, client.ListOptions{Delimiter: "/"})
	assert.Len(t, grouped, len(keys))
	assert.True(t, slices.IsSorted(grouped))
	require.NoError(t, c.DeleteObjects(t.Context(), bucket, keys))
	require.NoError(t, c.DeleteBucket(t.Context(), bucket))
}

func TestUploadsAtSizeBoundaries(t *testing.T) {
	t.Parallel()
	c, bucket := newBucket(t)
	for index, size := range []int{0, 64<<10 + 1, client.PartSize, client.PartSize + 1} {
		data := generateBytes(byte(index), size)
		_, err := c.Upload(t.Context(), bucket, "file", bytes.NewReader(data), int64(size), client.UploadOptions{})
		require.NoError(t, err, size)
		_, err = c.UploadStream(t.Context(), bucket, "stream", bytes.NewReader(data), client.UploadOptions{})
		require.NoError(t, err, size)
		for _, key := range []string{"file", "stream"} {
			stored, _, err := c.GetObject(t.Context(), bucket, key)
			require.NoError(t, err, size)
			require.True(t, bytes.Equal(data, stored), "%s of %d bytes", key, size)
		}
	}
}

func TestFailedSourceCommitsNothing(t *testing.T) {
	t.Parallel()
	c, bucket := newBucket(t)
	for _, size := range []int{10, 100_000, client.PartSize + 10} {
		data := make([]byte, size)
		// This is the error of a truncated gzip stream, and io.ReadFull's for a short last part.
		failing := io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := c.UploadStream(t.Context(), bucket, "key", failing, client.UploadOptions{})
		assert.ErrorIs(t, err, io.ErrUnexpectedEOF, size)
		_, err = c.Upload(t.Context(), bucket, "key", bytes.NewReader(data), int64(size+1), client.UploadOptions{})
		assert.Error(t, err, size)
	}
	assert.Empty(t, listKeys(t, c, bucket, client.ListOptions{}))
}

// changingSource is zeros, except that its first byte changes after readCount reads of it.
type changingSource struct{ readCount atomic.Int64 }

func (s *changingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if clear(buffer); offset == 0 && s.readCount.Add(-1) < 0 {
		buffer[0] = 1
	}
	return len(buffer), nil
}

func TestSourceThatChangesAfterItsReadCommitsNothing(t *testing.T) {
	t.Parallel()
	c, bucket := newBucket(t)
	for size, readCount := range map[int64]int64{10: 1, client.PartSize + 10: 2} {
		source := &changingSource{}
		source.readCount.Store(readCount)
		_, err := c.Upload(t.Context(), bucket, "key", source, size, client.UploadOptions{})
		assert.ErrorIs(t, err, client.ErrChanged, size)
	}
	assert.Empty(t, listKeys(t, c, bucket, client.ListOptions{}))
}

func TestResumedUploadSendsOnlyChangedParts(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	data, interruption := generateBytes(5, client.PartSize+100), errors.New("interrupted")
	var uploadID string
	_, err := direct.Upload(t.Context(), bucket, "key", bytes.NewReader(data), int64(len(data)), client.UploadOptions{
		OnCreate:     func(id string) { uploadID = id },
		BeforeCommit: func() error { return interruption },
	})
	require.ErrorIs(t, err, interruption)

	data[len(data)-1]++
	var sentBytes atomic.Int64
	c := newClient(t, client.Config{}, startProxy(t, func(response *http.Response) {
		if response.Request.Method == http.MethodPut {
			sentBytes.Add(response.Request.ContentLength)
		}
	}))
	// The second call names an upload that is no longer open, and starts again.
	for _, expectedBytes := range []int{100, len(data)} {
		_, err = c.Upload(t.Context(), bucket, "key", bytes.NewReader(data), int64(len(data)), client.UploadOptions{ResumeID: uploadID})
		require.NoError(t, err)
		assert.EqualValues(t, expectedBytes, sentBytes.Swap(0))
		stored, _, err := direct.GetObject(t.Context(), bucket, "key")
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, stored))
	}
}

func TestResumedDownloadVerifiesKeptParts(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	const partSize, partCount = 1000, 30
	data := generateBytes(6, partSize*partCount-7)
	_, err := direct.PutObject(t.Context(), bucket, "key", data, client.PutOptions{})
	require.NoError(t, err)
	status, err := direct.StatRecord(t.Context(), bucket, "key")
	require.NoError(t, err)

	for _, isDamaged := range []bool{false, true} {
		file, err := os.Create(filepath.Join(t.TempDir(), "partial"))
		require.NoError(t, err)
		defer file.Close()
		// Part 15 fails last, after the later parts of its window have been written.
		var requestCount atomic.Int64
		failing := newClient(t, client.Config{}, startProxy(t, func(response *http.Response) {
			if response.Request.Header.Get("Range") == "bytes=15000-15999" {
				assert.Eventually(t, func() bool { info, _ := file.Stat(); return info.Size() > 16_000 }, time.Minute, time.Millisecond)
				response.StatusCode = http.StatusForbidden
			}
		}))
		require.Error(t, failing.Download(t.Context(), bucket, "key", status, file, client.DownloadOptions{PartSize: partSize}))
		if isDamaged {
			_, err = file.WriteAt([]byte{^data[0]}, 0)
			require.NoError(t, err)
		}
		info, err := file.Stat()
		require.NoError(t, err)

		counting := newClient(t, client.Config{}, startProxy(t, func(*http.Response) { requestCount.Add(1) }))
		require.NoError(t, counting.Download(t.Context(), bucket, "key", status, file, client.DownloadOptions{PartSize: partSize, PartialSize: info.Size()}))
		received, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		assert.Equal(t, data, received)
		assert.Equal(t, isDamaged, requestCount.Load() >= partCount, "%d requests", requestCount.Load())
	}
}
