package sandbox

// An image's root is a tmpfs with a bind mount of each top-level entry, like the host's. A directory that needs another
// entry is expanded in the same way. Unlike an overlay, that costs a task nothing, and keeps the inotify events of the
// image's files, from which the node knows what to verify. See journal/image-root.md.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// imageDirectory is the subdirectory of Config.Directory that outlasts the manager.
	imageDirectory = "images"
	// maxAccountFileBytes bounds what is read of an image's /etc/passwd, /etc/group and /etc/hosts.
	maxAccountFileBytes = 4 << 20
)

// Root selects the programs that tasks see. The zero value is the host's, with its tool directories.
type Root struct {
	// Directory, unless empty, is an unpacked image below Manager.GetImageDirectory.
	Directory string
	// IsOnHost takes only Prefixes from Directory, and all else from the host.
	IsOnHost bool
	// Prefixes are the absolute paths of installations in the image, whose bin directories lead PATH in this order.
	Prefixes []string
	// Environment has the image's NAME=VALUE pairs.
	Environment []string
}

func (r Root) usesHost() bool { return r.Directory == "" || r.IsOnHost }

// equals relies on a directory holding only one image, ever.
func (r Root) equals(other Root) bool { return r.Directory == other.Directory }

// GetImageDirectory returns where the files of a Root and of Spec.InitDirectory must lie, so that runners reach them.
// The manager never empties it.
func (m *Manager) GetImageDirectory() string {
	return filepath.Join(m.config.Directory, imageDirectory)
}

// getImagePath returns a path below GetImageDirectory relative to it, with a leading slash.
func (m *Manager) getImagePath(path string) []byte {
	return []byte(strings.TrimPrefix(path, m.GetImageDirectory()))
}

// newRootRequest returns the request with which a runner builds root.
func (m *Manager) newRootRequest(root Root, hasTerminal bool) *sandboxpb.Root {
	request := &sandboxpb.Root{HasTerminal: hasTerminal, PidFraction: allocatePIDFraction()}
	for _, assignment := range root.Environment {
		request.Environment = append(request.Environment, []byte(assignment))
	}
	request.Prefixes, request.IsOnHost = toAbsolutePaths(root.Prefixes), root.usesHost()
	if root.Directory != "" {
		request.Image, request.HostProgramDigests = m.getImagePath(root.Directory), listHostProgramDigests()
	}
	if root.usesHost() {
		request.ToolDirectories = toAbsolutePaths(m.config.ToolDirectories)
		request.PrivatePaths = toAbsolutePaths(append([]string{m.config.Directory}, m.config.PrivatePaths...))
	}
	return request
}

// ownDirectories are the sandbox's. An image's entries of these names are left out.
var ownDirectories = []string{workPath, temporaryPath, outputPath, inputPath, "/dev", "/proc", "/sys", "/mobula"}

func isInDirectory(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

func isOwnPath(path string) bool {
	return slices.ContainsFunc(ownDirectories, func(directory string) bool { return isInDirectory(path, directory) })
}

// openImage sets b.imageSource, and returns the descriptor that must stay open for it, or -1.
func (b *rootBuilder) openImage(root *sandboxpb.Root) (descriptor int) {
	if len(root.Image) == 0 {
		return -1
	}
	descriptor, err := openDirectory(unix.AT_FDCWD, "../"+imageDirectory+string(root.Image))
	if b.imageSource = fmt.Sprint("/proc/self/fd/", descriptor); err != nil {
		b.err = fmt.Errorf("open the image %s: %w", root.Image, err)
	}
	return descriptor
}

// addImage fills the empty root with the image, and adds the task's account.
func (b *rootBuilder) addImage() {
	b.addEntries(b.imageSource, "/")
	account := fmt.Sprint(taskID)
	for _, name := range []string{"/etc/passwd", "/etc/group"} {
		var content string
		for line := range strings.Lines(b.readFile(name)) {
			if fields := strings.Split(line, ":"); fields[0] != "task" && (len(fields) < 3 || fields[2] != account) {
				content += strings.TrimSuffix(line, "\n") + "\n"
			}
		}
		entry, _, _ := strings.Cut(generatedFiles[name], "\n")
		b.replaceFile(name, content+entry+"\n")
	}
	// Container runtimes provide this file, so most images have none.
	if hosts := b.readFile("/etc/hosts"); slices.Contains(strings.Fields(hosts), "localhost") {
		b.hostname = "localhost"
	} else {
		b.replaceFile("/etc/hosts", generatedFiles["/etc/hosts"]+hosts)
	}
}

// addEntries mounts each entry of the directory source in the writable directory target.
func (b *rootBuilder) addEntries(source, target string) {
	var entries []fs.DirEntry
	b.apply(target, func(string) (err error) {
		entries, err = os.ReadDir(source)
		return err
	})
	for _, entry := range entries {
		entrySource, entryTarget := source+"/"+entry.Name(), filepath.Join(target, entry.Name())
		if slices.Contains(ownDirectories, entryTarget) {
			continue
		}
		if destination, err := os.Readlink(entrySource); err == nil {
			b.addLink(destination, entryTarget)
		} else if entry.IsDir() && isEmptyDirectory(entrySource) {
			b.copyEmptyDirectory(entrySource, entryTarget)
		} else {
			b.addBind(entrySource, entryTarget, readOnlyAttributes)
		}
	}
}

func isEmptyDirectory(path string) bool {
	directory, err := os.Open(path)
	if err != nil {
		return false
	}
	defer directory.Close()
	_, err = directory.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

// copyEmptyDirectory saves a mount, which takes locks of the whole kernel.
func (b *rootBuilder) copyEmptyDirectory(source, target string) {
	b.apply(target, func(path string) error {
		info, err := os.Stat(source)
		if err != nil {
			return err
		}
		return errors.Join(os.MkdirAll(path, 0o755), os.Chmod(path, info.Mode()), os.Chtimes(path, info.ModTime(), info.ModTime()))
	})
}

// resolvePath follows symbolic links as a task would, so the result lies in the new root.
func (b *rootBuilder) resolvePath(target string) (resolved string) {
	b.apply("/", func(string) error {
		path, err := securejoin.SecureJoin(b.prefix, target)
		resolved = filepath.Join("/", strings.TrimPrefix(path, b.prefix))
		return err
	})
	return resolved
}

// readFile returns "" unless target is a regular file.
func (b *rootBuilder) readFile(target string) (content string) {
	b.apply("/", func(string) error {
		path := b.prefix + b.resolvePath(target)
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return nil
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		data, err := io.ReadAll(io.LimitReader(file, maxAccountFileBytes))
		content = string(data)
		return err
	})
	return content
}

// replaceFile does nothing if a link leads target's directory into one of ownDirectories.
func (b *rootBuilder) replaceFile(target, content string) {
	target = filepath.Join(b.resolvePath(filepath.Dir(target)), filepath.Base(target))
	if isOwnPath(target) {
		return
	}
	source := generatedPath + "/" + filepath.Base(target)
	b.addFile(source, content)
	b.prepareMountPoint(target, 0)
	b.addBind(b.prefix+source, target, readOnlyAttributes)
}

// addVarTemporary makes /var/tmp another name of /tmp.
func (b *rootBuilder) addVarTemporary() {
	target := filepath.Join(b.resolvePath("/var"), "tmp")
	if isOwnPath(target) {
		return
	}
	b.prepareMountPoint(target, fs.ModeSymlink)
	b.addLink(temporaryPath, target)
}

// addPrefixes mounts those that addImage has not: over the host, or in the task's own /tmp.
func (b *rootBuilder) addPrefixes(root *sandboxpb.Root) {
	for _, prefix := range root.Prefixes {
		if b.err == nil && (root.IsOnHost || isOwnPath(string(prefix))) {
			var source string
			source, b.err = securejoin.SecureJoin(b.imageSource, string(prefix))
			b.addInstallation(source, string(prefix))
		}
	}
}

// addInstallation mounts a tool directory or a prefix, whatever the root has at target.
func (b *rootBuilder) addInstallation(source, target string) {
	resolved := b.resolvePath(target)
	name, isTemporary := strings.CutPrefix(resolved, temporaryPath+"/")
	if b.err == nil && (resolved == "/" || isOwnPath(resolved) && !isTemporary) {
		b.err = fmt.Errorf("%s resolves to %s, which the sandbox's own directories hide", target, resolved)
	}
	// A task must not leave files in the mount point's parents, which no reset empties.
	if name, _, isNested := strings.Cut(name, "/"); isTemporary && isNested {
		if _, err := os.Lstat(b.prefix + temporaryPath + "/" + name); err != nil {
			b.addFrozenDirectory(temporaryPath + "/" + name)
		}
	}
	b.prepareMountPoint(resolved, fs.ModeDir)
	b.addBind(source, resolved, readOnlyAttributes)
}

// prepareMountPoint ensures that target, whose parents are no symbolic links, is a directory or a regular file as
// fileType says, or else is absent and can be created.
func (b *rootBuilder) prepareMountPoint(target string, fileType fs.FileMode) {
	info, err := os.Lstat(b.prefix + target)
	if b.err != nil || err == nil && info.Mode().Type() == fileType && fileType != fs.ModeSymlink {
		return
	}
	parent := filepath.Dir(target)
	if info, err := os.Lstat(b.prefix + parent); err != nil || !info.IsDir() {
		b.prepareMountPoint(parent, fs.ModeDir)
		return
	}
	var status unix.Statfs_t
	if b.err = unix.Statfs(b.prefix+parent, &status); status.Flags&unix.ST_RDONLY != 0 {
		b.expandDirectory(parent)
	}
	b.apply(target, func(path string) error {
		_ = unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // Remove reports a mount that stays.
		if err := os.Remove(path); !errors.Is(err, syscall.ENOENT) {
			return err
		}
		return nil
	})
}

// expandDirectory covers a read-only directory with one that has the same entries, and accepts more.
func (b *rootBuilder) expandDirectory(target string) {
	var covered int
	b.apply(target, func(path string) (err error) {
		covered, err = unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		return err
	})
	if b.err == nil {
		b.addFrozenDirectory(target)
		b.addEntries(fmt.Sprint("/proc/self/fd/", covered), target)
		closeAll(covered)
	}
}

// addFrozenDirectory mounts a tmpfs that becomes read-only when the root is complete.
func (b *rootBuilder) addFrozenDirectory(target string) {
	b.addMount("tmpfs", target, "mode=755")
	b.apply(target, func(path string) error {
		descriptor, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		b.frozen = append(b.frozen, descriptor)
		return err
	})
}

// freezeDirectories makes the mounts of addFrozenDirectory read-only.
func (b *rootBuilder) freezeDirectories() {
	for _, descriptor := range b.frozen {
		b.apply("/", func(string) error {
			return unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: readOnlyAttributes})
		})
	}
	closeAll(b.frozen...)
}

// listRootAssignments returns the root's NAME=VALUE pairs that override the sandbox's own, whose PATH is searchPath.
// The last one sets PATH.
func listRootAssignments(root *sandboxpb.Root, searchPath string) (assignments []string) {
	for _, assignment := range root.Environment {
		switch name, value, hasValue := strings.Cut(string(assignment), "="); {
		case !hasValue || strings.Contains(string(assignment), "\x00"):
		case strings.HasPrefix(name, "MOBULA_") || slices.Contains([]string{"HOME", "PWD", "TMPDIR", "LC_ALL"}, name):
		case name == "PATH":
			searchPath = strings.ReplaceAll(value, imagefile.DefaultPathMarker, searchPath)
		default:
			assignments = append(assignments, string(assignment))
		}
	}
	for _, prefix := range slices.Backward(root.Prefixes) {
		searchPath = string(prefix) + "/bin:" + searchPath
	}
	return append(assignments, "PATH="+searchPath)
}

// GetImageOwner returns the user and group that must own the files below GetImageDirectory, which are the tasks'.
func (m *Manager) GetImageOwner() (uid, gid int) { return getTaskHostIDs() }
