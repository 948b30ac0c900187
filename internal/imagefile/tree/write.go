package tree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/contextio"
	"github.com/mobula-store/mobula/internal/imagefile"
)

// WriteOptions configure Write.
type WriteOptions struct {
	// Config lacks the sizes, which Write computes.
	Config imagefile.Config
	// KeepsAttributes keeps permissions, times, named pipes and KernelDirectories. Otherwise the digest depends on
	// none of them.
	KeepsAttributes bool
}

// treeWalk visits the entries that an image has, in its order.
type treeWalk struct {
	keepsAttributes bool
	// timedInodes keep their modification times.
	timedInodes map[*inode]bool
	firstLinks  map[*inode]firstLink
	visit       func(*imagefile.Entry, *inode) error
}

type firstLink struct {
	directory, name string
	count           int
}

// Write writes the tree as an image, and returns its digest.
func (t *Tree) Write(ctx context.Context, output io.Writer, options WriteOptions) (digest string, err error) {
	walk := &treeWalk{keepsAttributes: options.KeepsAttributes, timedInodes: map[*inode]bool{}}
	config := options.Config
	config.EntryCount, config.ContentBytes = 0, 0
	err = walk.visitTree(t.root, func(entry *imagefile.Entry, _ *inode) error {
		config.EntryCount, config.ContentBytes = config.EntryCount+1, config.ContentBytes+entry.Size
		return nil
	})
	if err == nil && !options.KeepsAttributes {
		err = findBytecodeSources(t.root, walk.timedInodes)
	}
	if err != nil {
		return "", err
	}
	writer, err := imagefile.NewWriter(contextio.NewWriter(ctx, output), config)
	if err != nil {
		return "", err
	}
	err = walk.visitTree(t.root, func(entry *imagefile.Entry, source *inode) error {
		if entry.Type != imagefile.RegularFile {
			return writer.WriteEntry(entry, nil)
		}
		content, err := source.open()
		if err != nil {
			return err
		}
		return errors.Join(writer.WriteEntry(entry, content), content.Close())
	})
	if err != nil {
		return "", err
	}
	return writer.Finish()
}

func (w *treeWalk) visitTree(root *node, visit func(*imagefile.Entry, *inode) error) error {
	w.firstLinks, w.visit = map[*inode]firstLink{}, visit
	return w.visitChildren(root, "")
}

// visitChildren takes a directory path that is empty or ends in a slash.
func (w *treeWalk) visitChildren(parent *node, directory string) error {
	if len(directory) > imagefile.MaxPathBytes+1 {
		return fmt.Errorf("path /%.200s... has more than the limit of %d bytes", directory, imagefile.MaxPathBytes)
	}
	for _, name := range slices.Sorted(maps.Keys(parent.children)) {
		child := parent.children[name]
		if child.entryType == omittedType || child.entryType == imagefile.NamedPipe && !w.keepsAttributes {
			continue
		}
		if err := w.visit(w.buildEntry(directory, name, child.inode), child.inode); err != nil {
			return err
		}
		isKernelDirectory := directory == "" && !w.keepsAttributes && slices.Contains(KernelDirectories, name)
		if child.isDirectory() && !isKernelDirectory {
			if err := w.visitChildren(child, directory+name+"/"); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *treeWalk) buildEntry(directory, name string, source *inode) *imagefile.Entry {
	entry := &imagefile.Entry{
		Path: directory + name, Type: source.entryType, Size: source.size, Target: source.target,
		Mode: source.mode, ModifiedUnix: source.modifiedUnix,
	}
	if !w.keepsAttributes {
		if entry.Mode = 0o755; source.entryType == imagefile.RegularFile && source.mode&0o111 == 0 {
			entry.Mode = 0o644
		}
		if !w.timedInodes[source] {
			entry.ModifiedUnix = imagefile.DefaultModifiedUnix
		}
	}
	if source.entryType != imagefile.RegularFile {
		return entry
	}
	first := w.firstLinks[source]
	if first.count == 0 || first.count == imagefile.MaxLinkCount {
		first = firstLink{directory: directory, name: name}
	} else {
		entry.Type, entry.Size, entry.Target = imagefile.HardLink, 0, first.directory+first.name
	}
	first.count++
	w.firstLinks[source] = first
	return entry
}
