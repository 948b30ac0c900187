package sandbox

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileAtTheLinkLimitIsPlaced(t *testing.T) {
	t.Parallel()
	const maxLinkCount = 1 << 16 // Above the limits of ext4 and Btrfs.
	directory := t.TempDir()
	sourcePath := filepath.Join(directory, "source")
	require.NoError(t, os.WriteFile(sourcePath, []byte("content"), 0o400))
	for index := range maxLinkCount {
		if os.Link(sourcePath, filepath.Join(directory, strconv.Itoa(index))) != nil {
			break
		}
	}
	require.NoError(t, placeFile(directory, File{Name: "input", Path: sourcePath}, 0o444))
	content, err := os.ReadFile(filepath.Join(directory, "input"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
