package tree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// directoryBatchSize bounds the names that are read before the limits are checked.
const directoryBatchSize = 4096

// KernelDirectories are the names in a root file system whose content is never part of an image.
var KernelDirectories = []string{"dev", "proc", "sys"}

type directoryWalk struct {
	ctx  context.Context
	tree *Tree
	// linkedInodes has the files with several names.
	linkedInodes map[fileID]*inode
}

// AddDirectory makes the local directory the content of each of targets, which it replaces. It follows no link
// below directory, and does not descend into its skippedNames. The files are read by Write, which fails if one has
// changed.
func (t *Tree) AddDirectory(ctx context.Context, directory string, targets, skippedNames []string) error {
	walk := &directoryWalk{ctx: ctx, tree: t, linkedInodes: map[fileID]*inode{}}
	top := &node{inode: implicitDirectory}
	if err := walk.addChildren(top, directory, skippedNames); err != nil {
		return err
	}
	for _, target := range targets {
		if target == "/" {
			t.root = top
			continue
		}
		parent, err := t.createParent(target)
		if err == nil {
			_, err = t.setChild(parent, path.Base(target), implicitDirectory)
		}
		if err != nil {
			return fmt.Errorf("create %s in the image: %w", target, err)
		}
		parent.children[path.Base(target)].children = top.children
	}
	return nil
}

func (w *directoryWalk) addChildren(parent *node, directory string, skippedNames []string) error {
	if err := w.addEntries(parent, directory); err != nil {
		return err
	}
	for name, child := range parent.children {
		if child.isDirectory() && !slices.Contains(skippedNames, name) {
			if err := w.addChildren(child, directory+"/"+name, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *directoryWalk) addEntries(parent *node, directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	for w.ctx.Err() == nil {
		infos, err := file.Readdir(directoryBatchSize)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, info := range infos {
			content, err := w.getInode(directory, info)
			if err == nil {
				_, err = w.tree.setChild(parent, info.Name(), content)
			}
			if err != nil {
				return err
			}
		}
	}
	return w.ctx.Err()
}

func (w *directoryWalk) getInode(directory string, info fs.FileInfo) (content *inode, err error) {
	content = &inode{entryType: omittedType, mode: info.Mode().Perm(), modifiedUnix: info.ModTime().Unix()}
	switch info.Mode().Type() {
	case fs.ModeDir:
		content.entryType = imagefile.Directory
	case fs.ModeNamedPipe:
		content.entryType = imagefile.NamedPipe
	case fs.ModeSymlink:
		content.entryType = imagefile.SymbolicLink
		content.target, err = os.Readlink(directory + "/" + info.Name())
	case 0:
		if id, hasLinks := getFileID(info); hasLinks {
			if earlier := w.linkedInodes[id]; earlier != nil {
				return earlier, nil
			}
			w.linkedInodes[id] = content
		}
		local := localFile{directory, info.Name(), info.Size(), info.ModTime().UnixNano()}
		content.entryType, content.size, content.open = imagefile.RegularFile, info.Size(), local.open
		err = w.tree.countContent(info.Size())
	}
	return content, err
}

// localFile is a regular file as the walk has seen it.
type localFile struct {
	directory, name      string
	size, modifiedUnixNs int64
}

// checkedFile fails in Close if the file has changed since the walk.
type checkedFile struct {
	*os.File
	expected localFile
}

func (f localFile) open() (io.ReadCloser, error) {
	file, err := os.Open(f.directory + "/" + f.name)
	return checkedFile{file, f}, err
}

func (f checkedFile) Close() error {
	defer f.File.Close()
	info, err := f.Stat()
	if err == nil && (info.Size() != f.expected.size || info.ModTime().UnixNano() != f.expected.modifiedUnixNs) {
		return fmt.Errorf("%s changed while the image was built", f.Name())
	}
	return err
}
