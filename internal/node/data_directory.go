package node

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/format"
)

// The entries of a data directory.
const (
	identityFileName       = "identity"
	topologyFileName       = "topology"
	knownMapFileName       = "known-map"
	consensusDirectoryName = "consensus"
	auditDirectoryName     = "audit"
	blobDirectoryName      = "blobs"
	sandboxDirectoryName   = "sandboxes"
	agentDirectoryName     = "task-cache"
)

// lockDataDirectory creates the directory if necessary, and locks it until the returned file is closed.
func lockDataDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		directory.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another process", path)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	return directory, nil
}

// unlockDataDirectory releases the lock even while a forked child, before its exec, has a copy of the descriptor.
func unlockDataDirectory(directory *os.File) error {
	return errors.Join(unix.Flock(int(directory.Fd()), unix.LOCK_UN), directory.Close())
}

// encodeIdentity returns the identity file: one line of text, and a line with the CRC-32 of that text.
func encodeIdentity(text string) string {
	return fmt.Sprintf("%s\n%08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// readDirectoryVersion refuses a directory of an unknown format, and that of another node or cluster, whose Raft votes
// and copies this node would take for its own. It returns 0 for an absent or damaged identity file, so a damaged disk
// can recover.
func readDirectoryVersion(directory, clusterID, nodeName string) (version uint32, err error) {
	content, _ := os.ReadFile(filepath.Join(directory, identityFileName)) // An unreadable file is a damaged one.
	stored, _, _ := strings.Cut(string(content), "\n")
	if string(content) != encodeIdentity(stored) {
		return 0, nil
	}
	_, _ = fmt.Sscanf(stored, "format=%d", &version) // 0 is unsupported.
	if err := format.CheckVersion("data directory "+directory, version); err != nil {
		return 0, err
	}
	if _, owner, _ := strings.Cut(stored, " "); owner != formatOwner(clusterID, nodeName) {
		return 0, fmt.Errorf("data directory %s belongs to %q, expected %q", directory, owner, formatOwner(clusterID, nodeName))
	}
	return version, nil
}

func formatOwner(clusterID, nodeName string) string {
	return fmt.Sprintf("cluster=%s node=%s", clusterID, nodeName)
}

// claimDataDirectory activates the later of minVersion and the directory's version. It records that before anything
// else is written in it, so that earlier binaries refuse the directory.
func claimDataDirectory(directory, clusterID, nodeName string, minVersion uint32) error {
	version, err := readDirectoryVersion(directory, clusterID, nodeName)
	if err == nil && version < minVersion {
		version = minVersion
		identity := encodeIdentity(fmt.Sprintf("format=%d %s", version, formatOwner(clusterID, nodeName)))
		err = durable.ReplaceFile(vfs.Default, filepath.Join(directory, identityFileName), []byte(identity))
	}
	if err == nil {
		format.Activate(version)
	}
	return err
}
