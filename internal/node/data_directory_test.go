package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/format"
)

func TestIdentityVersionRisesAndALaterOneIsKept(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, identityFileName)
	encode := func(version int) string { return encodeIdentity(fmt.Sprintf("format=%d cluster=c node=n", version)) }
	for stored, expected := range map[int]int{format.Version1: format.Current, format.Current + 1: format.Current + 1} {
		require.NoError(t, os.WriteFile(path, []byte(encode(stored)), 0o600))
		if err := claimDataDirectory(directory, "c", "n", format.Current); stored > format.Current {
			require.ErrorIs(t, err, format.ErrUnsupported)
		} else {
			require.NoError(t, err)
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, encode(expected), string(content))
	}
}

func TestCopiedDescriptorDoesNotKeepTheLock(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		lock, err := lockDataDirectory(directory)
		require.NoError(t, err)
		descriptor, err := unix.FcntlInt(lock.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
		require.NoError(t, unlockDataDirectory(lock))
	}
}
