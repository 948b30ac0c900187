package harness

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
)

// Bucket is the bucket of PutObjects and RequireObjects. The test creates it.
const Bucket = "runs"

// ForEachObject visits objects concurrently and requires that no visit fails.
func ForEachObject(t *testing.T, objects map[string][]byte, visit func(ctx context.Context, key string, data []byte) error) {
	t.Helper()
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(32)
	for key, data := range objects {
		group.Go(func() error { return visit(ctx, key, data) })
	}
	require.NoError(t, group.Wait())
}

// PutObjects uploads objects to Bucket.
func PutObjects(t *testing.T, writer *client.Client, objects map[string][]byte) {
	t.Helper()
	ForEachObject(t, objects, func(ctx context.Context, key string, data []byte) error {
		_, err := writer.Upload(ctx, Bucket, key, bytes.NewReader(data), int64(len(data)), client.UploadOptions{})
		return err
	})
}

// RequireObjects compares objects with those in Bucket.
func RequireObjects(t *testing.T, reader *client.Client, objects map[string][]byte) {
	t.Helper()
	ForEachObject(t, objects, func(ctx context.Context, key string, expected []byte) error {
		data, _, err := reader.GetObject(ctx, Bucket, key)
		if err != nil {
			return fmt.Errorf("get %s: %w", key, err)
		}
		if !bytes.Equal(data, expected) {
			return fmt.Errorf("%s has %d bytes that differ from the expected %d", key, len(data), len(expected))
		}
		return nil
	})
}
