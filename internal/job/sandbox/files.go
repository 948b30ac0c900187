package sandbox

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/writtenfile"
)

const (
	// maxInlineBytes bounds the input and sidecars that a runner keeps in memory rather than on disk.
	maxInlineBytes = 1 << 20

	replacementCharacter = "\uFFFD"

	// The subdirectories that placeTree creates. dataLayer exists only with Manager.usesMetacopy.
	visibleLayer = "visible"
	dataLayer    = "data"
)

// defaultFileTime is the modification time of assets, and of other files that have none of their own.
// It is the same for all of them, so no index looks older than its data.
var defaultFileTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

func (f File) getModifiedUnixMs() int64 { return cmp.Or(f.ModifiedUnixMs, defaultFileTime.UnixMilli()) }

func replaceNUL(text string) string { return strings.ReplaceAll(text, "\x00", replacementCharacter) }

// normalizeNames returns the files under names that the kernel accepts. Over-long names lose their
// start, and by the same byte count if they start alike, so extensions and NAME+SUFFIX pairs survive.
func normalizeNames(original []File) ([]File, *api.TaskError) {
	files := slices.Clone(original)
	reservedIndex := slices.IndexFunc(files, func(file File) bool { return file.Name == "" || file.Name == "." || file.Name == ".." })
	var longest string
	for index := range files {
		name := strings.ReplaceAll(replaceNUL(files[index].Name), "/", "_")
		if reservedIndex >= 0 && strings.HasPrefix(name, original[reservedIndex].Name) {
			name = "_" + name
		}
		if len(name) > len(longest) {
			longest = name
		}
		files[index].Name = name
	}
	excess := longest[:max(0, len(longest)-unix.NAME_MAX)]
	for index := range files {
		name := files[index].Name
		if len(name) > len(excess)+len("..") {
			name = strings.TrimPrefix(name, excess)
		}
		name = name[max(0, len(name)-unix.NAME_MAX):]
		if slices.ContainsFunc(files[:index], func(other File) bool { return other.Name == name }) {
			return nil, &api.TaskError{Code: api.InputUnavailable, Message: fmt.Sprintf("two of the task's files have the base name %q", name)}
		}
		files[index].Name = name
	}
	return files, nil
}

// inlineFiles returns nil if the files belong on disk.
func inlineFiles(files []File) []*sandboxpb.File {
	inline := make([]*sandboxpb.File, len(files))
	totalBytes := 0
	for index, file := range files {
		if totalBytes += len(file.Data); file.Path != "" || totalBytes > maxInlineBytes {
			return nil
		}
		inline[index] = &sandboxpb.File{Name: []byte(file.Name), Data: file.Data, ModifiedUnixMs: file.getModifiedUnixMs()}
	}
	return inline
}

// emptyLayers undoes placeTree, and keeps the layers for the next call. Removing a directory frees a block, for which
// ext4 without a journal waits in the disk's queue if it is mounted with discard.
func emptyLayers(directory string) error {
	layers, err := listPath(directory)
	for _, layer := range layers {
		err = errors.Join(err, removeContents(filepath.Join(directory, layer)))
	}
	return err
}

// checkTreeNames returns a failure with clashCode if two of the files' paths clash, or another one if the kernel would refuse a path.
func checkTreeNames(files []File, clashCode api.TaskErrorCode) *api.TaskError {
	isDirectory := make(map[string]bool, len(files))
	for _, file := range files {
		if !IsValidPath(file.Name) {
			return &api.TaskError{Code: api.InputUnavailable, Message: fmt.Sprintf("%q is not a valid name for a task's file, which has at most %d bytes and no NUL", file.Name, unix.NAME_MAX)}
		}
		for name := file.Name; name != "."; name = path.Dir(name) {
			if wasDirectory, exists := isDirectory[name]; exists && (name == file.Name || !wasDirectory) {
				return &api.TaskError{Code: clashCode, Message: fmt.Sprintf("two of the task's files have the name %q", name)}
			}
			isDirectory[name] = name != file.Name
		}
	}
	return nil
}

// IsValidPath reports whether name is a relative path, without empty or dot elements, that a task's file can have.
func IsValidPath(name string) bool {
	return !slices.ContainsFunc(strings.Split(name, "/"), func(element string) bool {
		return element == "" || element == "." || element == ".." || len(element) > unix.NAME_MAX || strings.Contains(element, "\x00")
	})
}

// createDirectories creates relativePath below root so that tasks can traverse it, whatever the umask.
func createDirectories(root, relativePath string) error {
	for element := range strings.SplitSeq(relativePath, "/") {
		root = filepath.Join(root, element)
		err := os.Mkdir(root, directoryMode)
		if err == nil {
			err = os.Chmod(root, directoryMode)
		}
		if err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	return nil
}

// placeTree fills a directory that is empty, or has empty layers, for mountPrivateView. files have passed checkTreeNames.
func (m *Manager) placeTree(directory string, files []File, mode os.FileMode) error {
	err := createDirectories(directory, visibleLayer)
	if m.usesMetacopy && err == nil {
		err = createDirectories(directory, dataLayer)
	}
	if err != nil {
		return err
	}
	visibleDirectory, dataDirectory := filepath.Join(directory, visibleLayer), filepath.Join(directory, dataLayer)
	for index, file := range files {
		if parent := path.Dir(file.Name); parent != "." {
			if err := createDirectories(visibleDirectory, parent); err != nil {
				return err
			}
		}
		visiblePath, data := filepath.Join(visibleDirectory, file.Name), File{Name: strconv.Itoa(index), Path: file.Path}
		if file.Path == "" || !m.usesMetacopy {
			err = placeFile(visibleDirectory, file, mode)
		} else if err = placeFile(dataDirectory, data, mode); err == nil {
			err = createMetacopy(filepath.Join(dataDirectory, data.Name), visiblePath)
		}
		if err == nil {
			err = os.Chtimes(visiblePath, time.Time{}, time.UnixMilli(file.getModifiedUnixMs()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// openFirstFile opens the content of the first file that placeTree has put in directory.
func openFirstFile(directory, name string) (int, error) {
	descriptor, err := openForReading(filepath.Join(directory, dataLayer, "0"))
	if errors.Is(err, unix.ENOENT) {
		return openForReading(filepath.Join(directory, visibleLayer, name))
	}
	return descriptor, err
}

// createMetacopy creates a sparse file with the attributes of dataPath, an entry of dataLayer from which the overlay reads its content.
// Tasks thus see an inode of their own. The ctime of the store's changes with each link, and GNU tar fails at that.
func createMetacopy(dataPath, path string) error {
	info, err := os.Stat(dataPath)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if os.Geteuid() == 0 {
		err = file.Chown(-1, int(info.Sys().(*syscall.Stat_t).Gid))
	}
	return errors.Join(err, os.Truncate(path, info.Size()),
		unix.Setxattr(path, "user.overlay.metacopy", nil, 0), unix.Setxattr(path, "user.overlay.redirect", []byte("/"+info.Name()), 0),
		file.Chmod(info.Mode().Perm()), os.Chtimes(path, time.Time{}, info.ModTime()), file.Close())
}

// placeFile creates or links a file so that tasks have the permissions in mode.
func placeFile(directory string, file File, mode os.FileMode) error {
	path := filepath.Join(directory, file.Name)
	if file.Path == "" {
		return createFile(path, bytes.NewReader(file.Data), mode)
	}
	err := unix.Linkat(unix.AT_FDCWD, file.Path, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	if errors.Is(err, unix.EMLINK) {
		return copyToSandbox(file.Path, path, mode)
	}
	if err != nil {
		return fmt.Errorf("link %s into the sandbox: %w", file.Path, err)
	}
	return grantAccess(path, mode)
}

// copyToSandbox stands in for a link to a file that has the file system's maximum of links, as an often copied object does.
func copyToSandbox(sourcePath, path string, mode os.FileMode) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return createFile(path, source, mode)
}

// createFile gives the new file exactly mode, whatever the umask.
func createFile(path string, source io.Reader, mode os.FileMode) error {
	destination, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	closeFile := (*os.File).Close
	if mode&0o111 != 0 {
		closeFile = writtenfile.Close
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Chmod(mode), closeFile(destination))
}

// grantAccess extends a linked file's permissions to tasks, and to no other user of the machine.
func grantAccess(path string, mode os.FileMode) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	uid, gid := getTaskHostIDs()
	current := info.Mode().Perm()
	if int(info.Sys().(*syscall.Stat_t).Uid) == uid {
		if current&mode&0o700 == mode&0o700 {
			return nil
		}
		return os.Chmod(path, current|mode&0o700)
	}
	if current&mode&0o007 == mode&0o007 {
		return nil
	}
	// A fixed group mode would let an input link take the execute bit from a concurrent asset link.
	return errors.Join(os.Chown(path, -1, gid), os.Chmod(path, current|0o050))
}
