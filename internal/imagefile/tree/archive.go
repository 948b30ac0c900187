package tree

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/mobula-store/mobula/internal/imagefile"
)

const (
	whiteoutPrefix = ".wh."
	opaqueName     = ".wh..wh..opq"
	tarBlockSize   = 512
)

// countingReader also hides its reader's Seek, with which tar would skip over a truncation.
type countingReader struct {
	reader io.Reader
	count  int64
	// zerosStart is the offset from which all bytes were zero.
	zerosStart int64
}

func (r *countingReader) Read(data []byte) (int, error) {
	count, err := r.reader.Read(data)
	if size := len(bytes.TrimRight(data[:count], "\x00")); size > 0 {
		r.zerosStart = r.count + int64(size)
	}
	r.count += int64(count)
	return count, err
}

// AddArchive adds the members of a tar archive, which must have its end marker. A whiteout is an ordinary file.
func (t *Tree) AddArchive(source io.Reader) error {
	hasEndMarker, err := t.addMembers(source, false)
	if err == nil && !hasEndMarker {
		return errors.New("the tar archive is truncated: it lacks its end marker")
	}
	return err
}

// AddLayer applies the tar archive of an OCI layer. The caller verifies its digest.
func (t *Tree) AddLayer(source io.Reader) error {
	t.layer++
	_, err := t.addMembers(source, true)
	for _, name := range t.linkedWhiteouts {
		_ = t.applyWhiteout(name, findInLowerLayers) // Its directory may be absent.
	}
	t.linkedWhiteouts = nil
	return err
}

func (t *Tree) addMembers(source io.Reader, isLayer bool) (hasEndMarker bool, err error) {
	counter := &countingReader{reader: source}
	for archive := tar.NewReader(counter); ; {
		headerStart := (counter.count + tarBlockSize - 1) / tarBlockSize * tarBlockSize
		header, err := archive.Next()
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated source, not its end.
			// The reader also reports an ordinary end after an extended header.
			return counter.zerosStart <= headerStart && counter.count >= headerStart+tarBlockSize, nil
		} else if err != nil && !errors.Is(err, tar.ErrInsecurePath) {
			return false, fmt.Errorf("read a tar header: %w", err)
		}
		if err := t.addMember(header, archive, isLayer); err != nil {
			return false, fmt.Errorf("entry %.300q: %w", header.Name, err)
		}
	}
}

// cleanMemberName returns a path relative to the root, or ".".
func cleanMemberName(name string) (string, error) {
	cleaned := path.Clean(strings.TrimLeft(name, "/"))
	switch {
	case strings.HasPrefix(cleaned+"/", "../"):
		return "", fmt.Errorf("path %.300q leads outside the image", name)
	case len(cleaned) > imagefile.MaxPathBytes:
		return "", fmt.Errorf("the path has %d bytes and the limit is %d", len(cleaned), imagefile.MaxPathBytes)
	}
	return cleaned, nil
}

func (t *Tree) addMember(header *tar.Header, content io.Reader, isLayer bool) error {
	name, err := cleanMemberName(header.Name)
	switch {
	case err != nil:
		return err
	case name == "." || header.Typeflag == tar.TypeXGlobalHeader:
		return t.countEntry(0)
	case isLayer && strings.HasPrefix(path.Base(name), whiteoutPrefix):
		if errors.Is(t.applyWhiteout(name, findWithoutLinks), errTooManyLinks) {
			t.linkedWhiteouts = append(t.linkedWhiteouts, strings.Clone(name))
		}
		return errors.Join(t.countEntry(len(name)), t.countContent(header.Size))
	}
	member, err := t.readMember(header, content)
	if err != nil {
		return err
	}
	return t.addInode(name, member)
}

func (t *Tree) addInode(name string, content *inode) error {
	parent, err := t.createParent(name)
	if err == nil {
		_, err = t.setChild(parent, path.Base(name), content)
	}
	return err
}

func (t *Tree) readMember(header *tar.Header, content io.Reader) (member *inode, err error) {
	member = &inode{mode: header.FileInfo().Mode().Perm(), modifiedUnix: header.ModTime.Unix()}
	switch header.Typeflag {
	case tar.TypeReg, tar.TypeGNUSparse, tar.TypeCont:
		member.entryType, member.size = imagefile.RegularFile, header.Size
		return member, t.storeContent(member, content)
	case tar.TypeLink:
		return t.findLinkedInode(header.Linkname)
	case tar.TypeSymlink:
		member.entryType, member.target = imagefile.SymbolicLink, strings.Clone(header.Linkname)
	case tar.TypeDir, tar.TypeFifo:
		member.entryType = imagefile.EntryType(header.Typeflag)
	case tar.TypeChar, tar.TypeBlock:
		member.entryType = omittedType
	default:
		return nil, fmt.Errorf("tar type %q is not supported", header.Typeflag)
	}
	return member, nil
}

func (t *Tree) storeContent(file *inode, content io.Reader) (err error) {
	if err = t.countContent(file.size); err == nil {
		file.open, err = t.spool.storeContent(content, file.size)
	}
	return err
}

func (t *Tree) findLinkedInode(target string) (*inode, error) {
	name, err := cleanMemberName(target)
	if err != nil {
		return nil, err
	}
	if parent, _, err := t.resolvePath(path.Dir(name), findExisting); err == nil {
		if linked := parent.children[path.Base(name)]; linked != nil && !linked.isDirectory() {
			return linked.inode, nil
		}
	}
	return nil, fmt.Errorf("the hard link's target %.300q is not a file of the image", target)
}

// applyWhiteout removes entries of lower layers only, so its position in its layer does not matter.
func (t *Tree) applyWhiteout(name string, mode resolveMode) error {
	parent, _, err := t.resolvePath(path.Dir(name), mode)
	switch baseName := path.Base(name); {
	case err != nil:
	case baseName == opaqueName:
		t.pruneChildren(parent)
	default:
		t.pruneChild(parent, strings.TrimPrefix(baseName, whiteoutPrefix))
	}
	return err
}

func (t *Tree) pruneChildren(parent *node) {
	if parent.prunedLayer == t.layer {
		return
	}
	parent.prunedLayer = t.layer
	for name := range parent.children {
		t.pruneChild(parent, name)
	}
}

func (t *Tree) pruneChild(parent *node, name string) {
	if child := parent.children[name]; child != nil && child.layer == t.layer {
		t.pruneChildren(child)
	} else {
		delete(parent.children, name)
	}
}

// AddImage adds the entries of a stored image, and verifies its digest.
func (t *Tree) AddImage(image *imagefile.Reader) error {
	for {
		entry, err := image.Next()
		if err == io.EOF { //nolint:errorlint // As in addMembers.
			return nil
		} else if err != nil {
			return err
		}
		content := &inode{
			entryType: entry.Type, mode: entry.Mode, modifiedUnix: entry.ModifiedUnix, size: entry.Size, target: entry.Target,
		}
		switch entry.Type {
		case imagefile.RegularFile:
			err = t.storeContent(content, image)
		case imagefile.HardLink:
			content, err = t.findLinkedInode(entry.Target)
		}
		if err == nil {
			err = t.addInode(entry.Path, content)
		}
		if err != nil {
			return err
		}
	}
}
