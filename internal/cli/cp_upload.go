package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/client"
)

func (c *copier) uploadPath(path string, to objectName) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir() && !c.recursive:
		return usageErrorf("%s is a directory; use -r to copy everything under it", path)
	case info.IsDir():
		return c.runTransfers(func(enqueue func(*transfer)) error {
			c.walkDirectory(path, "", to.asPrefix(), []fs.FileInfo{info}, enqueue)
			return nil
		})
	case to.isPrefix():
		to = to.join(filepath.Base(path))
	}
	c.progress.addTotal(info.Size())
	return prefixError(to.String(), c.uploadFile(path, to))
}

// walkDirectory follows symbolic links. Whatever it cannot upload becomes a failed transfer, so that only exclusions and partial downloads are skipped.
func (c *copier) walkDirectory(directory, relativeDirectory string, prefix objectName, ancestors []fs.FileInfo, enqueue func(*transfer)) {
	fail := func(path string, err error) { enqueue(&transfer{source: path, run: func() error { return err }}) }
	entries, err := os.ReadDir(directory)
	if err != nil {
		fail(directory, err)
	}
	for _, entry := range entries {
		path, relativePath, to := joinLocalPath(directory, entry.Name()), relativeDirectory+entry.Name(), prefix.join(entry.Name())
		info, err := os.Stat(path)
		if err == nil && info.IsDir() {
			relativePath += "/"
		}
		if c.exclusions.Matches(relativePath) || isPartialDownload(entry) {
			continue
		}
		c.sourcePaths.add(relativePath)
		switch {
		case c.ctx.Err() != nil:
			return
		case err != nil:
			fail(path, err)
		case info.Mode().IsRegular():
			enqueue(&transfer{source: path, size: info.Size(), run: func() error { return c.uploadFile(path, to) }})
		case !info.IsDir():
			fail(path, errors.New("not a regular file or a directory"))
		case slices.ContainsFunc(ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }):
			fail(path, errors.New("symbolic link to a directory that contains it"))
		default:
			c.walkDirectory(path, relativePath, to.asPrefix(), append(ancestors, info), enqueue)
		}
	}
}

// joinLocalPath is not filepath.Join, which resolves ".." lexically. That is wrong after a symbolic link.
func joinLocalPath(directory, name string) string {
	return strings.TrimSuffix(directory, "/") + "/" + name
}

func (c *copier) uploadFile(path string, to objectName) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	if existing, isFound := c.findDestination(to); isFound && before.Mode().IsRegular() && c.hasContent(file, to.bucket, existing) {
		c.progress.addProgress(before.Size())
		return nil
	}
	if c.plan.record("copy", path, to.String()) {
		return nil
	}
	// Pipes, and files such as those in /proc, report no size.
	if !before.Mode().IsRegular() || before.Size() == 0 {
		defer context.AfterFunc(c.ctx, func() { file.Close() })()
		if before.Mode().IsRegular() {
			_, err := c.client.UploadStream(c.ctx, to.bucket, to.key, zeroSizeFile{file}, client.UploadOptions{OnProgress: c.progress.addProgress})
			return err
		}
		return c.uploadPipe(file, to)
	}
	defer func() {
		if errors.Is(err, client.ErrChanged) {
			err = newModifiedError(file)
		}
	}()
	options := client.UploadOptions{OnProgress: c.progress.addProgress, BeforeCommit: func() error { return checkUnchanged(file, before) }}
	if before.Size() <= client.PartSize {
		_, err = c.client.Upload(c.ctx, to.bucket, to.key, file, before.Size(), options)
		return err
	}
	record := openUploadRecord(path, to)
	if record != nil {
		defer record.Close()
		id, _ := io.ReadAll(record)
		options.ResumeID = string(id)
		options.OnCreate = func(id string) {
			if record.Truncate(0) == nil {
				_, _ = record.WriteAt([]byte(id), 0)
			}
		}
	}
	if _, err = c.client.Upload(c.ctx, to.bucket, to.key, file, before.Size(), options); err == nil && record != nil {
		os.Remove(record.Name())
	}
	return err
}

func checkUnchanged(file *os.File, before fs.FileInfo) error {
	after, err := file.Stat()
	if err == nil && (after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime())) {
		return newModifiedError(file)
	}
	return err
}

func newModifiedError(file *os.File) error {
	return fmt.Errorf("%s was modified during the upload; copy it again when it is complete", file.Name())
}

// zeroSizeFile reads a regular file that reported no size. It fails at the end if the file has one by then.
type zeroSizeFile struct{ file *os.File }

func (f zeroSizeFile) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer)
	if errors.Is(err, io.EOF) {
		if info, statErr := f.file.Stat(); statErr == nil && info.Size() > 0 {
			err = newModifiedError(f.file)
		}
	}
	return count, err
}

// openUploadRecord opens and locks the file that holds the multipart upload ID of this copy. It returns
// nil if it cannot, and the copy is then not resumable. Reused parts are verified, so a wrong record is harmless.
func openUploadRecord(path string, to objectName) *os.File {
	cacheDirectory, cacheErr := os.UserCacheDir()
	absolutePath, pathErr := filepath.Abs(path)
	directory := filepath.Join(cacheDirectory, "mobula", "uploads-v1")
	if cacheErr != nil || pathErr != nil || os.MkdirAll(directory, 0o700) != nil {
		return nil
	}
	recordPath := filepath.Join(directory, fmt.Sprintf("%x", sha256.Sum256([]byte(absolutePath+"\x00"+to.String()))))
	record, err := os.OpenFile(recordPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil
	}
	if lockFile(record, func() (fs.FileInfo, error) { return os.Stat(recordPath) }) != nil {
		record.Close()
		return nil
	}
	return record
}
