package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/job/writtenfile"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// blockBytes is what an entry is assumed to take beyond its content.
	blockBytes = 4 << 10
	// spaceCheckBytes are written between two checks of the free space.
	spaceCheckBytes = 16 << 20
)

var zeros [bufferBytes]byte

func newSpaceError(size int64) error {
	return rpc.Errorf(rpc.NoSpace, "no space to unpack %d bytes outside the storage reserve", size)
}

// unpacker creates an image's entries. The reader guarantees that each one's parent is a directory of the tree.
type unpacker struct {
	config *Config
	reader *imagefile.Reader
	root   int
	index  index
	// positions maps the paths of directories and regular files to their index entries.
	positions map[string]int
	buffer    []byte
	// allowance is the number of bytes left before the next check of the free space.
	allowance int64
}

// unpackTree creates directory. A named pipe would connect the jobs that share an image, so only init files keep those.
func unpackTree(ctx context.Context, config *Config, reader *imagefile.Reader, directory string, isInitFiles bool) (*index, error) {
	root := filepath.Join(directory, rootName)
	if err := errors.Join(os.MkdirAll(root, 0o755), os.Chmod(directory, 0o755)); err != nil {
		return nil, err
	}
	u := unpacker{config: config, reader: reader, positions: map[string]int{"": 0}, buffer: make([]byte, bufferBytes)}
	u.index = index{Config: reader.Config, Entries: []indexEntry{{Mode: unix.S_IFDIR | 0o755}}}
	var err error
	if u.root, err = unix.Open(root, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err != nil {
		return nil, err
	}
	defer unix.Close(u.root)
	// A directory gets its attributes last, because each new entry changes its time.
	directories := []*imagefile.Entry{{Path: ".", Type: imagefile.Directory, Mode: 0o755, ModifiedUnix: imagefile.DefaultModifiedUnix}}
	for ctx.Err() == nil {
		entry, err := reader.Next()
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated stream.
			break
		}
		if err != nil {
			return nil, err
		}
		if entry.Type == imagefile.Directory {
			directories = append(directories, entry)
		}
		if entry.Type == imagefile.NamedPipe && !isInitFiles {
			continue
		}
		if err := u.createEntry(entry); err != nil {
			return nil, fmt.Errorf("create /%s: %w", entry.Path, err)
		}
	}
	if !isInitFiles {
		if err := u.createHostsFile(); err != nil {
			return nil, err
		}
	}
	for _, entry := range directories {
		if err := errors.Join(ctx.Err(), u.setAttributes(entry)); err != nil {
			return nil, err
		}
	}
	return &u.index, nil
}

// createHostsFile adds an empty mount point for the sandbox's /etc/hosts, which most images lack. Without one, each
// sandbox would mount every entry of /etc. See journal/image-root.md.
func (u *unpacker) createHostsFile() error {
	const hostsPath = "etc/hosts"
	position, hasParent := u.positions[path.Dir(hostsPath)]
	if _, exists := u.positions[hostsPath]; exists || !hasParent || !u.index.Entries[position].hasType(unix.S_IFDIR) {
		return nil
	}
	return u.createEntry(&imagefile.Entry{
		Path: hostsPath, Type: imagefile.RegularFile, Mode: 0o644, ModifiedUnix: imagefile.DefaultModifiedUnix,
	})
}

// getPermissions adds what the node needs to verify and remove the entry without root.
func getPermissions(entry *imagefile.Entry) uint32 {
	switch entry.Type {
	case imagefile.Directory:
		return uint32(entry.Mode) | 0o700
	case imagefile.SymbolicLink:
		return 0o777
	}
	return uint32(entry.Mode) | 0o400
}

func (u *unpacker) createEntry(entry *imagefile.Entry) error {
	if err := u.chargeSpace(blockBytes); err != nil {
		return err
	}
	created := indexEntry{Mode: getPermissions(entry), Size: entry.Size}
	var err error
	switch entry.Type {
	case imagefile.Directory:
		created.Mode |= unix.S_IFDIR
		err = unix.Mkdirat(u.root, entry.Path, 0o700)
	case imagefile.RegularFile:
		created.Mode |= unix.S_IFREG
		created.Checksum, err = u.writeFile(entry)
	case imagefile.SymbolicLink:
		created.Mode, created.Checksum = created.Mode|unix.S_IFLNK, checksum.Compute([]byte(entry.Target))
		err = unix.Symlinkat(entry.Target, u.root, entry.Path)
	case imagefile.NamedPipe:
		created.Mode |= unix.S_IFIFO
		err = unix.Mkfifoat(u.root, entry.Path, 0o600)
	case imagefile.HardLink:
		created = u.index.Entries[u.positions[entry.Target]]
		err = unix.Linkat(u.root, entry.Target, u.root, entry.Path, 0)
	}
	if err == nil && entry.Type != imagefile.Directory && entry.Type != imagefile.HardLink {
		err = u.setAttributes(entry)
	}
	created.Path, u.positions[entry.Path] = entry.Path, len(u.index.Entries)
	u.index.Entries = append(u.index.Entries, created)
	u.index.Entries[u.positions[path.Dir("/" + entry.Path)[1:]]].Size++
	return err
}

func (u *unpacker) setAttributes(entry *imagefile.Entry) (err error) {
	if u.config.UID != os.Geteuid() {
		err = unix.Fchownat(u.root, entry.Path, u.config.UID, u.config.GID, unix.AT_SYMLINK_NOFOLLOW)
	}
	if entry.Type != imagefile.SymbolicLink {
		err = errors.Join(err, unix.Fchmodat(u.root, entry.Path, getPermissions(entry), 0))
	}
	times := []unix.Timespec{{Sec: entry.ModifiedUnix}, {Sec: entry.ModifiedUnix}}
	return errors.Join(err, unix.UtimesNanoAt(u.root, entry.Path, times, unix.AT_SYMLINK_NOFOLLOW))
}

// writeFile leaves a hole for each whole buffer of zeros.
func (u *unpacker) writeFile(entry *imagefile.Entry) (sum uint64, err error) {
	descriptor, err := unix.Openat(u.root, entry.Path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return 0, err
	}
	file := os.NewFile(uintptr(descriptor), entry.Path)
	defer func() { err = errors.Join(err, writtenfile.Close(file)) }()
	for offset := int64(0); offset < entry.Size; offset += bufferBytes {
		data := u.buffer[:min(bufferBytes, entry.Size-offset)]
		if _, err := io.ReadFull(u.reader, data); err != nil {
			return 0, err
		}
		if sum = checksum.Update(sum, data); offset+bufferBytes < entry.Size && bytes.Equal(data, zeros[:]) {
			continue
		}
		if err := u.chargeSpace(int64(len(data))); err != nil {
			return 0, err
		}
		if _, err := file.WriteAt(data, offset); err != nil {
			return 0, err
		}
	}
	return sum, nil
}

func (u *unpacker) chargeSpace(size int64) error {
	if u.allowance -= size; u.allowance >= 0 {
		return nil
	}
	if u.allowance = min(u.config.GetFreeBytes(), spaceCheckBytes) - size; u.allowance < 0 {
		return newSpaceError(u.reader.Config.ContentBytes)
	}
	return nil
}
