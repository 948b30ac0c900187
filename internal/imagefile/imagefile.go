// Package imagefile defines the stored form of an image: one flattened file tree and its configuration.
//
// The stream is an S2-compressed tar archive. Its first member is config.json, and the others lie below root/, in
// depth-first order, with the names of one directory sorted bytewise. The digest is the SHA-256 of the uncompressed
// archive.
//
// Writer and Reader enforce the same invariants, so a consumer may create the entries in order and never leaves its
// directory:
//
//   - A path is relative and clean, and occurs once. Its parent is the root or an earlier directory entry, never a link.
//   - A hard link names an earlier regular file.
//   - There are no devices, owners, extended attributes, or setuid, setgid and sticky bits.
//   - The entries add up to the sizes in the configuration, which are within the limits.
package imagefile

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Limits of one image.
const (
	MaxContentBytes = 256 << 30
	MaxEntryCount   = 2_000_000
	// MaxPathBytes leaves room below PATH_MAX for the directory into which a node unpacks.
	MaxPathBytes = 3072
	MaxNameBytes = 255
	// MaxLinkCount bounds the hard links to one file. ext4 permits 65,000.
	MaxLinkCount       = 60_000
	maxLinkTargetBytes = 4095
	maxConfigBytes     = 256 << 10
)

// DefaultModifiedUnix is 2000-01-01, the modification time of all entries but the sources of Python's bytecode.
const DefaultModifiedUnix = 946_684_800

const (
	configMemberName = "config.json"
	rootMemberPrefix = "root/"
	digestPrefix     = "sha256:"
)

// ErrInvalid marks a stream or an entry that violates the format, a limit or its digest.
var ErrInvalid = errors.New("invalid image")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, arguments...))
}

var digestPattern = regexp.MustCompile(`^sha256:[0-9a-f]{64}$`)

// IsDigest reports whether text is "sha256:" and 64 lower-case hexadecimal digits.
func IsDigest(text string) bool { return digestPattern.MatchString(text) }

// sandboxDirectories hide what an image has at or below these paths. A prefix below /tmp is mounted into the task's
// own.
var sandboxDirectories = []string{"/dev", "/input", "/mobula", "/output", "/proc", "/sys", "/var/tmp", "/work"}

// Config is what an image has besides its files.
type Config struct {
	// Environment holds the image's ENV as NAME=VALUE, sorted, with each name once.
	Environment []string `json:"environment,omitempty"`
	// Prefixes are the absolute paths of installations, whose bin directories precede PATH in this order.
	Prefixes []string `json:"prefixes,omitempty"`
	// IsOnHost means that the entries are only the prefixes and their ancestors. All other files are the node's.
	IsOnHost bool `json:"is_on_host,omitempty"`
	// BashPath is the absolute path of the image's bash, or empty if it has none or IsOnHost is set.
	BashPath string `json:"bash_path,omitempty"`
	// ExtendsPath means that PATH has DefaultPathMarker. Version 4 would take that literally, and refuses this field.
	ExtendsPath bool `json:"extends_path,omitempty"`
	// EntryCount excludes the root. ContentBytes is the sum of the regular files' sizes.
	EntryCount   int64 `json:"entry_count"`
	ContentBytes int64 `json:"content_bytes"`
}

// GetSearchPath returns the image's PATH. defaultPath applies if Environment has none.
func (c *Config) GetSearchPath(defaultPath string) string {
	var directories []string
	for _, prefix := range c.Prefixes {
		directories = append(directories, prefix+"/bin")
	}
	for _, assignment := range c.Environment {
		if value, isPath := strings.CutPrefix(assignment, "PATH="); isPath {
			defaultPath = strings.ReplaceAll(value, DefaultPathMarker, defaultPath)
		}
	}
	return strings.Join(append(directories, defaultPath), ":")
}

// CheckPrefix fails unless tasks can see an installation at prefix, and PATH can name it.
func CheckPrefix(prefix string) error {
	if !strings.HasPrefix(prefix, "/") || !isValidPath(prefix[1:]) || strings.Contains(prefix, ":") {
		return newInvalidError("prefix %.200q is not a clean absolute path below / without a colon", prefix)
	}
	isHiddenBy := func(directory string) bool { return strings.HasPrefix(prefix+"/", directory+"/") }
	if prefix == "/tmp" || slices.ContainsFunc(sandboxDirectories, isHiddenBy) {
		return newInvalidError("the sandbox's own directories would hide prefix %s; it must not be /tmp, nor lie in %s",
			prefix, strings.Join(sandboxDirectories, ", "))
	}
	return nil
}

// CheckLimits fails if an image of this size is too large.
func CheckLimits(entryCount, contentBytes int64) error {
	switch {
	case entryCount < 0 || entryCount > MaxEntryCount:
		return newInvalidError("it has more than the limit of %d files, directories and links", MaxEntryCount)
	case contentBytes < 0 || contentBytes > MaxContentBytes:
		return newInvalidError("its files have more than the limit of %d GiB", MaxContentBytes>>30)
	}
	return nil
}

func (c *Config) validate() error {
	for _, assignment := range c.Environment {
		if strings.IndexByte(assignment, '=') < 1 || strings.ContainsRune(assignment, 0) {
			return newInvalidError("ENV %.200q is not NAME=VALUE", assignment)
		}
	}
	for _, prefix := range c.Prefixes {
		if err := CheckPrefix(prefix); err != nil {
			return err
		}
	}
	if c.IsOnHost && len(c.Prefixes) == 0 {
		return newInvalidError("an image on the host has no prefix")
	}
	if c.BashPath != "" && (c.BashPath[0] != '/' || !isValidPath(c.BashPath[1:])) {
		return newInvalidError("bash_path %.200q is not a clean absolute path", c.BashPath)
	}
	return CheckLimits(c.EntryCount, c.ContentBytes)
}

func isValidPath(name string) bool {
	if name != path.Clean("/" + name)[1:] || len(name) > MaxPathBytes || strings.ContainsRune(name, 0) {
		return false
	}
	return !slices.ContainsFunc(strings.Split(name, "/"), func(part string) bool {
		return part == "" || len(part) > MaxNameBytes
	})
}
