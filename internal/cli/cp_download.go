package cli

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// isRelativePath reports whether a key's suffix maps to a path inside the target directory that no other key maps to.
func isRelativePath(suffix string) bool { return fs.ValidPath(suffix) && suffix != "." }

// getDownloadPath returns the local path of the object whose key ends in suffix. That of a marker is a directory.
func getDownloadPath(object client.ObjectInfo, suffix string) (relativePath string, isMarker bool, err error) {
	relativePath = suffix
	if isMarker = object.Size == 0 && strings.HasSuffix(object.Key, "/"); isMarker {
		relativePath = strings.TrimSuffix(suffix, "/")
	}
	switch {
	case isMarker && suffix == "":
		relativePath = "."
	case !isRelativePath(relativePath):
		err = errors.New(`key has an empty, "." or ".." segment; copy it by itself to a file name of your choice`)
	case partialNamePattern.MatchString(path.Base(relativePath)):
		err = errors.New("key has the name of a partial download; copy it by itself to a file name of your choice")
	}
	return relativePath, isMarker, err
}

func (c *copier) downloadPrefix(prefix objectName, directory string) error {
	if c.plan != nil {
		return c.planDownloads(prefix, directory)
	}
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return c.transferPrefix(prefix, func(object client.ObjectInfo, suffix string) error {
		relativePath, isMarker, err := getDownloadPath(object, suffix)
		if err != nil {
			return err
		} else if isMarker {
			return root.MkdirAll(relativePath, 0o777)
		}
		parent, err := root.OpenRoot(path.Dir(relativePath))
		if errors.Is(err, fs.ErrNotExist) {
			if err = root.MkdirAll(path.Dir(relativePath), 0o777); err == nil {
				parent, err = root.OpenRoot(path.Dir(relativePath))
			}
		}
		if err != nil {
			return err
		}
		defer parent.Close()
		from := objectName{prefix.bucket, object.Key}
		if isKept, err := c.keepIdenticalFile(prefix.bucket, object, parent, path.Base(relativePath)); isKept {
			return err
		}
		var status *api.ObjectStatus
		if object.Size > client.PartSize {
			if status, err = c.client.StatRecord(c.ctx, from.bucket, from.key); err != nil {
				return err
			}
		}
		return c.downloadFile(from, status, parent, path.Base(relativePath))
	})
}

// planDownloads is downloadPrefix for a dry run, which creates no directory.
func (c *copier) planDownloads(prefix objectName, directory string) error {
	return c.transferPrefix(prefix, func(object client.ObjectInfo, suffix string) error {
		if _, isMarker, err := getDownloadPath(object, suffix); err != nil || isMarker {
			return err
		}
		name, isKept := joinLocalPath(directory, suffix), false
		if parent, err := os.OpenRoot(filepath.Dir(name)); err == nil {
			defer parent.Close()
			isKept, _ = c.keepIdenticalFile(prefix.bucket, object, parent, filepath.Base(name))
		}
		if !isKept {
			c.plan.record("copy", client.FormatURL(prefix.bucket, object.Key), name)
		}
		return nil
	})
}

// keepIdenticalFile reports whether --skip-identical applies to name in parent, and then claims that file for the object.
func (c *copier) keepIdenticalFile(bucket string, object client.ObjectInfo, parent *os.Root, name string) (isKept bool, err error) {
	if !c.skipIdentical {
		return false, nil
	}
	if existing, err := parent.Lstat(name); err != nil || !existing.Mode().IsRegular() {
		return false, nil //nolint:nilerr // The download creates the file, or reports why it cannot.
	}
	file, err := parent.Open(name)
	if err != nil {
		return false, nil //nolint:nilerr // The download replaces the file.
	}
	defer file.Close()
	if !c.hasContent(file, bucket, object) {
		return false, nil
	}
	c.progress.addProgress(object.Size)
	return true, c.claimFile(object.Key, file, parent, name, name)
}

// downloadToPath copies one object to a file, into a directory, or to a device or pipe.
func (c *copier) downloadToPath(from objectName, destination string) error {
	status, err := c.client.StatRecord(c.ctx, from.bucket, from.key)
	if err != nil {
		return err
	}
	c.progress.addTotal(status.Size)
	if info, err := os.Stat(destination); strings.HasSuffix(destination, "/") || err == nil && info.IsDir() {
		if !isRelativePath(from.getBaseName()) {
			return fmt.Errorf("%q is not a file name; name the destination file", from.getBaseName())
		}
		destination = strings.TrimSuffix(destination, "/") + "/" + from.getBaseName()
	} else {
		// The user named this path, so a symbolic link's target is written instead of the link.
		if destination, err = followLinks(destination); err != nil {
			return err
		}
		if stream, err := c.openStream(destination); err != nil {
			return err
		} else if stream != nil {
			return cmp.Or(streamObject(c.invocation, from, stream), stream.Close())
		}
	}
	directory, name := filepath.Split(destination)
	directory = cmp.Or(directory, ".")
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	parent, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer parent.Close()
	if isKept, err := c.keepIdenticalFile(from.bucket, client.ObjectInfo{Key: from.key, Size: status.Size, ETag: status.ETag}, parent, name); isKept {
		return err
	}
	return c.downloadFile(from, status, parent, name)
}

// downloadFile writes a partial file in parent, and renames it to name once it is verified and synced.
// status may be nil for a small object.
func (c *copier) downloadFile(from objectName, status *api.ObjectStatus, parent *os.Root, name string) (err error) {
	existing, statErr := parent.Lstat(name)
	isReplacement := statErr == nil && existing.Mode().IsRegular()
	isResumable := status != nil && status.Size > client.PartSize
	c.directoryMutex.Lock()
	file, partialName, err := openPartialFile(parent, name, isResumable)
	c.directoryMutex.Unlock()
	if err != nil {
		return err
	}
	defer func() {
		// The lock of a resumable file is held until after its rename or removal.
		if err != nil && (!isResumable || !client.IsTransient(err) && c.ctx.Err() == nil) {
			_ = parent.Remove(partialName)
		}
		file.Close()
	}()
	if isReplacement {
		// The replacement is as private as the original. Some file systems have no modes.
		_ = file.Chmod(existing.Mode().Perm() | 0o600)
	}
	var modifiedAt time.Time
	if isResumable {
		modifiedAt, err = status.ModifiedAt, c.downloadParts(from, status, file)
	} else {
		modifiedAt, err = c.downloadWhole(from, file)
	}
	if err != nil {
		return err
	}
	// Parallel downloads end in any order, which would make an index look older than its data file.
	_ = parent.Chtimes(partialName, time.Time{}, modifiedAt.Truncate(time.Second))
	if err := file.Sync(); err != nil {
		return err
	}
	return c.claimFile(from.key, file, parent, partialName, name)
}

// openPartialFile gives a resumable download a name that the next attempt finds, and every other one a unique name.
func openPartialFile(parent *os.Root, name string, isResumable bool) (file *os.File, partialName string, err error) {
	if isResumable {
		partialName = fmt.Sprintf(".mobula-%.16x.partial", sha256.Sum256([]byte(name)))
		if file, err = parent.OpenFile(partialName, os.O_RDWR|os.O_CREATE, 0o666); err == nil {
			if lockFile(file, func() (fs.FileInfo, error) { return parent.Lstat(partialName) }) == nil {
				return file, partialName, nil
			}
			file.Close() // Another download has the name, or the file system has no locks.
		}
	}
	partialName = ".mobula-" + rand.Text() + ".partial"
	file, err = parent.OpenFile(partialName, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	return file, partialName, err
}

func (c *copier) downloadWhole(from objectName, file *os.File) (modifiedAt time.Time, err error) {
	reader, err := c.client.OpenObject(c.ctx, from.bucket, from.key, client.GetOptions{})
	if err != nil {
		return time.Time{}, err
	}
	defer reader.Close()
	defer c.progress.addProgress(reader.Info.Size)
	return reader.Info.ModifiedAt, copyObjectBytes(file, reader)
}

func (c *copier) downloadParts(from objectName, status *api.ObjectStatus, file *os.File) error {
	partial, err := file.Stat()
	if err != nil {
		return err
	}
	options := client.DownloadOptions{OnProgress: c.progress.addProgress, PartialSize: partial.Size()}
	if err := c.client.Download(c.ctx, from.bucket, from.key, status, file, options); err != nil {
		return err
	}
	return file.Truncate(status.Size) // An earlier version may have been longer.
}
