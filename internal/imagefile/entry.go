package imagefile

import (
	"archive/tar"
	"hash/maphash"
	"io/fs"
	"strings"
)

// EntryType is the kind of an Entry.
type EntryType byte

// Entry types.
const (
	Directory    EntryType = tar.TypeDir
	RegularFile  EntryType = tar.TypeReg
	SymbolicLink EntryType = tar.TypeSymlink
	HardLink     EntryType = tar.TypeLink
	NamedPipe    EntryType = tar.TypeFifo
)

// Entry is one member of an image's tree.
type Entry struct {
	// Path is relative to the image's root, such as "usr/bin/env".
	Path string
	Type EntryType
	// Size is zero except for a regular file.
	Size int64
	// Mode has only permission bits. An import makes them 0755 or 0644, but a stream may have any.
	Mode fs.FileMode
	// Target is a symbolic link's text, which may name anything, or the Path of a hard link's file.
	Target string
	// ModifiedUnix must be given to an unpacked regular file, or Python ignores its bytecode.
	ModifiedUnix int64
}

// openDirectory is an ancestor of the latest entry.
type openDirectory struct {
	// pathPrefix is empty for the root, and otherwise ends in a slash.
	pathPrefix string
	lastName   string
}

// validator checks the entries of one stream. It keeps about 20 bytes for each regular file.
type validator struct {
	remainingEntryCount, remainingBytes int64
	directories                         []openDirectory
	// linkCounts has the regular files by a hash of their paths, whose seed the stream's author cannot know.
	linkCounts map[uint64]uint16
	seed       maphash.Seed
}

func newValidator(config *Config) *validator {
	return &validator{
		remainingEntryCount: config.EntryCount, remainingBytes: config.ContentBytes,
		directories: []openDirectory{{}}, linkCounts: map[uint64]uint16{}, seed: maphash.MakeSeed(),
	}
}

func (v *validator) checkEntry(entry *Entry) error {
	if err := v.checkPosition(entry); err != nil {
		return err
	}
	v.remainingEntryCount--
	if v.remainingEntryCount < 0 || entry.Size < 0 || entry.Size > v.remainingBytes {
		return newInvalidError("entry %q exceeds the sizes in the configuration", entry.Path)
	}
	v.remainingBytes -= entry.Size
	if entry.Type != RegularFile && entry.Size != 0 {
		return newInvalidError("entry %q has content and is not a regular file", entry.Path)
	}
	switch entry.Type {
	case Directory:
		v.directories = append(v.directories, openDirectory{pathPrefix: entry.Path + "/"})
	case NamedPipe:
	case RegularFile:
		v.linkCounts[maphash.String(v.seed, entry.Path)] = 1
	case SymbolicLink:
		if entry.Target == "" || len(entry.Target) > maxLinkTargetBytes || strings.ContainsRune(entry.Target, 0) {
			return newInvalidError("symbolic link %q has the invalid target %.200q", entry.Path, entry.Target)
		}
	case HardLink:
		hash := maphash.String(v.seed, entry.Target)
		if count := v.linkCounts[hash]; count == 0 || count == MaxLinkCount {
			return newInvalidError("hard link %q names %.200q, which is not an earlier file with fewer than %d links",
				entry.Path, entry.Target, MaxLinkCount)
		}
		v.linkCounts[hash]++
	default:
		return newInvalidError("entry %q has the unsupported type %q", entry.Path, entry.Type)
	}
	return nil
}

func (v *validator) checkPosition(entry *Entry) error {
	if !isValidPath(entry.Path) {
		return newInvalidError("%.200q is not a clean relative path of at most %d bytes, with names of at most %d",
			entry.Path, MaxPathBytes, MaxNameBytes)
	}
	for !strings.HasPrefix(entry.Path, v.directories[len(v.directories)-1].pathPrefix) {
		v.directories = v.directories[:len(v.directories)-1]
	}
	parent := &v.directories[len(v.directories)-1]
	name := entry.Path[len(parent.pathPrefix):]
	if strings.Contains(name, "/") || name <= parent.lastName {
		return newInvalidError("entry %q is repeated, out of order, or not inside a directory entry", entry.Path)
	}
	parent.lastName = name
	return nil
}

func (v *validator) checkEnd() error {
	if v.remainingEntryCount != 0 || v.remainingBytes != 0 {
		return newInvalidError("%d entries and %d bytes are missing", v.remainingEntryCount, v.remainingBytes)
	}
	return nil
}
