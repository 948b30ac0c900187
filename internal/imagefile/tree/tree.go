// Package tree flattens directories, tar archives and layers into one file tree, and writes it as an image.
//
// The names are kept in memory, and no entry's path reaches the file system. So whatever an archive holds, nothing
// is written but one temporary file, with the archives' compressed content.
package tree

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/imagefile"
)

const (
	// maxFollowedLinkCount is Linux's limit for one path.
	maxFollowedLinkCount = 40
	// maxTextBytes bounds the memory of all names and link targets.
	maxTextBytes = 256 << 20
	// omittedType is a device or a socket. It replaces a lower layer's entry, and is not written.
	omittedType imagefile.EntryType = '-'
)

// inode is what the hard links to an entry share.
type inode struct {
	entryType    imagefile.EntryType
	mode         fs.FileMode
	modifiedUnix int64
	size         int64
	target       string
	// open returns the content of a regular file.
	open func() (io.ReadCloser, error)
}

type node struct {
	*inode
	children map[string]*node
	// layer is the last one that has named the node or a descendant. prunedLayer is the last one that made it opaque.
	layer, prunedLayer int
}

// Tree is not safe for concurrent use. After an error it can only be closed.
type Tree struct {
	root  *node
	spool spool
	layer int
	// linkedWhiteouts have a link in their path. They wait for the end of their layer, which may replace that link.
	linkedWhiteouts []string
	// The counts include what a later entry has replaced, so they bound time, memory and the spool.
	entryCount, contentBytes, textBytes int64
}

// New returns an empty tree. The caller must close it.
func New() *Tree { return &Tree{root: &node{inode: implicitDirectory}} }

// Close removes the temporary file.
func (t *Tree) Close() { t.spool.close() }

var implicitDirectory = &inode{
	entryType: imagefile.Directory, mode: 0o755, modifiedUnix: imagefile.DefaultModifiedUnix,
}

func (n *node) isDirectory() bool { return n != nil && n.entryType == imagefile.Directory }

func (n *node) isRegularFile() bool { return n != nil && n.entryType == imagefile.RegularFile }

// countContent precedes the read of a file, so that an image above the limit is refused at once.
func (t *Tree) countContent(size int64) error {
	t.contentBytes += min(size, imagefile.MaxContentBytes+1)
	return imagefile.CheckLimits(t.entryCount, t.contentBytes)
}

func (t *Tree) countEntry(textBytes int) error {
	t.entryCount++
	if t.textBytes += int64(textBytes); t.textBytes > maxTextBytes {
		return fmt.Errorf("the names and link targets have more than the limit of %d MiB", maxTextBytes>>20)
	}
	return imagefile.CheckLimits(t.entryCount, t.contentBytes)
}

// setChild replaces parent's entry name, except that a directory over a directory keeps the children.
func (t *Tree) setChild(parent *node, name string, content *inode) (*node, error) {
	if err := t.countEntry(len(name) + len(content.target)); err != nil {
		return nil, err
	}
	child := parent.children[name]
	if !child.isDirectory() || content.entryType != imagefile.Directory {
		if parent.children == nil {
			parent.children = map[string]*node{}
		}
		child = &node{}
		parent.children[strings.Clone(name)] = child
	}
	child.inode, child.layer = content, t.layer
	return child, nil
}

// resolveMode selects how resolvePath treats the nodes on a path.
type resolveMode int

const (
	// findExisting changes nothing.
	findExisting resolveMode = iota
	// createDirectories creates what is missing, and assigns the path's directories to the current layer.
	createDirectories
	// findInLowerLayers does not follow the current layer's links, which replace the directory of a whiteout.
	findInLowerLayers
	// findWithoutLinks fails with errTooManyLinks at the first link.
	findWithoutLinks
)

var errTooManyLinks = errors.New("too many levels of symbolic links")

// resolvePath follows name as the kernel would with the tree as its root. It returns the node and its own name.
func (t *Tree) resolvePath(name string, mode resolveMode) (found *node, baseName string, err error) {
	stack, remaining := []*node{t.root}, strings.Split(name, "/")
	for linkCount := 0; len(remaining) > 0; {
		part, current := remaining[0], stack[len(stack)-1]
		remaining = remaining[1:]
		child := current.children[part]
		switch {
		case !current.isDirectory():
			return nil, "", fmt.Errorf("%s is not a directory", baseName)
		case part == "" || part == ".":
		case part == "..":
			stack = stack[:max(1, len(stack)-1)]
		case child == nil && mode != createDirectories:
			return nil, "", fs.ErrNotExist
		case child == nil:
			if child, err = t.setChild(current, part, implicitDirectory); err != nil {
				return nil, "", err
			}
			stack = append(stack, child)
		case child.entryType != imagefile.SymbolicLink:
			if mode == createDirectories {
				child.layer = t.layer
			}
			stack, baseName = append(stack, child), part
		case mode == findInLowerLayers && child.layer == t.layer:
			return nil, "", fs.ErrNotExist
		default:
			if linkCount++; linkCount > maxFollowedLinkCount || mode == findWithoutLinks {
				return nil, "", errTooManyLinks
			}
			if path.IsAbs(child.target) {
				stack = stack[:1]
			}
			remaining = append(strings.Split(child.target, "/"), remaining...)
		}
	}
	return stack[len(stack)-1], baseName, nil
}

// createParent returns the directory of name.
func (t *Tree) createParent(name string) (*node, error) {
	parent, _, err := t.resolvePath(path.Dir(name)+"/", createDirectories)
	return parent, err
}

// Exists reports whether name leads to an entry.
func (t *Tree) Exists(name string) bool {
	_, _, err := t.resolvePath(name, findExisting)
	return err == nil
}

// ListNames returns the sorted entries of the directory that name leads to, if there is one.
func (t *Tree) ListNames(name string) []string {
	found, _, err := t.resolvePath(name, findExisting)
	if err != nil {
		return nil
	}
	return slices.Sorted(maps.Keys(found.children))
}

// IsEmpty reports whether the root has no entry.
func (t *Tree) IsEmpty() bool { return len(t.root.children) == 0 }

// Open returns the content of the regular file that name leads to. One reader may be open at a time.
func (t *Tree) Open(name string) (io.ReadCloser, error) {
	found, _, _ := t.resolvePath(name, findExisting)
	if !found.isRegularFile() {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return found.open()
}

// FindProgram searches the absolute directories of a PATH value.
func (t *Tree) FindProgram(searchPath, name string) string {
	for directory := range strings.SplitSeq(searchPath, ":") {
		programPath := path.Join(directory, name)
		found, _, _ := t.resolvePath(programPath, findExisting)
		if path.IsAbs(directory) && found.isRegularFile() && found.mode&0o111 != 0 {
			return programPath
		}
	}
	return ""
}
