// Package acceptance tests Mobula's promises and main job with real processes.
package acceptance

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/test/harness"
)

const (
	bucket = "runs"
	// recoveryTimeout bounds waits for a state that must come. It is no speed assertion.
	recoveryTimeout = 2 * time.Minute
	pollInterval    = 50 * time.Millisecond
)

func TestMain(m *testing.M) { harness.Main(m) }

// forEachObject visits objects concurrently and requires that no visit fails.
func forEachObject(t *testing.T, objects map[string][]byte, visit func(ctx context.Context, key string, data []byte) error) {
	t.Helper()
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(32)
	for key, data := range objects {
		group.Go(func() error { return visit(ctx, key, data) })
	}
	require.NoError(t, group.Wait())
}

func putObjects(t *testing.T, writer *client.Client, objects map[string][]byte) {
	t.Helper()
	forEachObject(t, objects, func(ctx context.Context, key string, data []byte) error {
		_, err := writer.Upload(ctx, bucket, key, bytes.NewReader(data), int64(len(data)), client.UploadOptions{})
		return err
	})
}

func requireObjects(t *testing.T, reader *client.Client, objects map[string][]byte) {
	t.Helper()
	forEachObject(t, objects, func(ctx context.Context, key string, expected []byte) error {
		data, _, err := reader.GetObject(ctx, bucket, key)
		if err != nil {
			return fmt.Errorf("get %s: %w", key, err)
		}
		if !bytes.Equal(data, expected) {
			return fmt.Errorf("%s has %d bytes that differ from the expected %d", key, len(data), len(expected))
		}
		return nil
	})
}
