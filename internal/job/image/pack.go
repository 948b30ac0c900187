package image

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/mobula-store/mobula/internal/imagefile"
	imagetree "github.com/mobula-store/mobula/internal/imagefile/tree"
)

// Archive describes a packed directory.
type Archive struct {
	Digest string
	// ContentDigest covers all of the files but their times.
	ContentDigest []byte
}

// PackDirectory writes an image of a directory that no process changes. It leaves out sockets, and adds the permissions
// that it needs to read the files. A tree beyond the format's limits gives imagefile.ErrInvalid.
func PackDirectory(ctx context.Context, directory string, output io.Writer) (archive Archive, err error) {
	scan := contentScan{ctx: ctx, directory: directory, hash: sha256.New(), pathByInode: map[uint64]string{}}
	if err := filepath.WalkDir(directory, scan.visitEntry); err != nil {
		return archive, err
	}
	files := imagetree.New()
	if err := files.AddDirectory(ctx, directory, []string{"/"}, nil); err != nil {
		return archive, err
	}
	archive.ContentDigest = scan.hash.Sum(nil)
	archive.Digest, err = files.Write(ctx, output, imagetree.WriteOptions{KeepsAttributes: true})
	return archive, err
}

// contentScan makes a directory's files readable, and computes Archive.ContentDigest.
type contentScan struct {
	ctx                      context.Context
	directory                string
	hash                     hash.Hash
	pathByInode              map[uint64]string
	entryCount, contentBytes int64
}

// Write fails once the context has ended.
func (s *contentScan) Write(data []byte) (int, error) {
	s.hash.Write(data)
	return len(data), s.ctx.Err()
}

func (s *contentScan) visitEntry(path string, entry fs.DirEntry, err error) error {
	name := path[min(len(path), len(s.directory)+1):]
	if len(name) > imagefile.MaxPathBytes {
		return fmt.Errorf("%w: path %.200q has more than the limit of %d bytes", imagefile.ErrInvalid, name, imagefile.MaxPathBytes)
	}
	var info fs.FileInfo
	if err == nil {
		info, err = entry.Info()
	}
	if err != nil {
		return err
	}
	mode, target := info.Mode()|0o400, ""
	if info.IsDir() {
		mode |= 0o700
	}
	switch inode := info.Sys().(*syscall.Stat_t).Ino; {
	case mode.Type() == fs.ModeSymlink:
		target, err = os.Readlink(path)
	case s.pathByInode[inode] != "":
		target = s.pathByInode[inode]
	case mode != info.Mode():
		err = os.Chmod(path, mode)
		fallthrough
	default:
		s.pathByInode[inode] = name
	}
	if err == nil {
		_, err = fmt.Fprintf(s, "%q %o %q\n", name, mode, target)
	}
	if s.entryCount++; err != nil || !mode.IsRegular() || target != "" {
		return err
	}
	return s.addContent(path, info.Size())
}

func (s *contentScan) addContent(path string, size int64) error {
	s.contentBytes += min(size, imagefile.MaxContentBytes+1)
	if err := imagefile.CheckLimits(s.entryCount, s.contentBytes); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	fmt.Fprintln(s, size)
	_, err = io.Copy(s, file)
	return err
}
