package client_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/imagefile"
)

func TestGatewayStoresOnlyTheBytesOfADigest(t *testing.T) {
	c, _ := newBucket(t)
	build := func(text string) (stored []byte, digest string) {
		var output bytes.Buffer
		writer, err := imagefile.NewWriter(&output, imagefile.Config{EntryCount: 1, ContentBytes: int64(len(text))})
		require.NoError(t, err)
		entry := &imagefile.Entry{Path: "a", Type: imagefile.RegularFile, Size: int64(len(text))}
		require.NoError(t, writer.WriteEntry(entry, strings.NewReader(text)))
		digest, err = writer.Finish()
		require.NoError(t, err)
		return output.Bytes(), digest
	}
	right, digest := build("right")
	wrong, _ := build("wrong")
	store := func(content []byte) error {
		section := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
		_, err := client.StoreImage(c, t.Context(), api.ImageName{Name: "verified", Digest: digest}, section)
		return err
	}
	for _, content := range [][]byte{wrong, right[:len(right)-1], append(bytes.Clone(right), wrong...), []byte("text")} {
		require.Equal(t, api.CodeInvalidRequest, client.GetErrorCode(store(content)))
		_, err := c.ResolveImage(t.Context(), "verified@"+digest)
		require.Equal(t, api.CodeNotFound, client.GetErrorCode(err))
	}
	require.NoError(t, store(right))
	_, err := c.PutObject(t.Context(), "_images", "verified/"+digest, wrong, client.PutOptions{})
	require.Error(t, err)
	require.NoError(t, c.RemoveImage(t.Context(), "verified"))
}
