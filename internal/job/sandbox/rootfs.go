package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// Paths inside a sandbox.
const (
	workPath         = "/work"
	temporaryPath    = "/tmp"
	outputPath       = "/output"
	sharedMemoryPath = "/dev/shm"
	// inputPath is a read-only view of writableInput. A task's files on disk are mounted over it.
	inputPath = "/input"
	// overridePath holds the programs that take precedence over the system's.
	overridePath = "/mobula/bin"
	// runnerPath has mode 0 on a read-only mount, so only the runner's capabilities can traverse it.
	runnerPath  = "/mobula/runner"
	scratchPath = runnerPath + "/scratch"
	assetsPath  = runnerPath + "/assets"
	// sharedPath and imagesPath hold the files of all jobs, until the runner has mounted those of its own.
	sharedPath = runnerPath + "/shared"
	imagesPath = runnerPath + "/images"
	// generatedPath is a tmpfs with the files that are mounted over those of the image and the kernel.
	generatedPath   = runnerPath + "/generated"
	linkedInputPath = runnerPath + "/linked"
	emptyPath       = runnerPath + "/empty"
	writableInput   = runnerPath + "/input"
	systemPathValue = "/usr/local/bin:/usr/bin:/bin:/usr/local/sbin:/usr/sbin:/sbin"

	hostname = "mobula"

	readOnlyAttributes = unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	writableAttributes = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
)

var generatedFiles = map[string]string{
	"/etc/passwd":        fmt.Sprintf("task:x:%d:%[1]d::%s:/bin/bash\nnobody:x:65534:65534::/:/bin/false\n", taskID, workPath),
	"/etc/group":         fmt.Sprintf("task:x:%d:\nnogroup:x:65534:\n", taskID),
	"/etc/hosts":         "127.0.0.1 localhost " + hostname + "\n",
	"/etc/nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
}

// rootBuilder assembles a root file system. After its first error it does nothing.
type rootBuilder struct {
	// prefix is the new root's path.
	prefix   string
	hostname string
	// imageSource is the path of the image outside the new root, where none of its links leads.
	imageSource string
	// frozen has a descriptor of each mount of addFrozenDirectory.
	frozen []int
	err    error
}

func (b *rootBuilder) apply(target string, operation func(path string) error) {
	if b.err != nil {
		return
	}
	path := b.prefix + target
	if b.err = os.MkdirAll(filepath.Dir(path), 0o755); b.err == nil {
		b.err = operation(path)
	}
	if b.err != nil {
		b.err = fmt.Errorf("create %s in the sandbox: %w", target, b.err)
	}
}

func (b *rootBuilder) addDirectory(target string) {
	b.apply(target, func(path string) error { return os.MkdirAll(path, 0o755) })
}

func (b *rootBuilder) addFile(target, content string) {
	b.apply(target, func(path string) error { return os.WriteFile(path, []byte(content), 0o644) })
}

func (b *rootBuilder) addLink(destination, target string) {
	b.apply(target, func(path string) error { return os.Symlink(destination, path) })
}

func (b *rootBuilder) addMount(kind, target, options string) {
	b.addDirectory(target)
	b.apply(target, func(path string) error { return unix.Mount(kind, path, kind, unix.MS_NOSUID|unix.MS_NODEV, options) })
}

func (b *rootBuilder) addBind(source, target string, attributes uint64) {
	b.apply(target, func(path string) error {
		info, err := os.Stat(source)
		if err != nil {
			return err
		}
		if info.IsDir() {
			err = os.MkdirAll(path, 0o755)
		} else {
			err = unix.Mknod(path, unix.S_IFREG|0o444, 0)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		return bindMount(source, path, attributes)
	})
}

func bindMount(source, target string, attributes uint64) error {
	if err := unix.Mount(source, target, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("bind %s to %s: %w", source, target, err)
	}
	return unix.MountSetattr(unix.AT_FDCWD, target, unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: attributes})
}

// mountPrivateView mounts a read-only overlay of what placeTree has put in source, which must not change meanwhile. A bind mount would
// expose the store's own inodes. An overlay shares their page cache, but locks, leases and watches attach to its own
// inodes, and it passes no ioctl on. Without an upper layer it needs a second lower one: dataLayer or emptyDirectory.
func mountPrivateView(source, emptyDirectory, target string) error {
	lastLayer := "::" + source + "/" + dataLayer
	if _, err := os.Stat(source + "/" + dataLayer); errors.Is(err, fs.ErrNotExist) {
		lastLayer = ":" + emptyDirectory
	}
	if err := unix.Mount("overlay", target, "overlay", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, "userxattr,lowerdir="+source+"/"+visibleLayer+lastLayer); err != nil {
		return fmt.Errorf("mount an overlay at %s: %w", target, err)
	}
	return nil
}

// enterRoot replaces the mount namespace's root. The working directory is Sandbox.directory.
func enterRoot(root *sandboxpb.Root) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	b := &rootBuilder{prefix: rootDirectory, hostname: hostname}
	defer closeAll(b.openImage(root))
	b.addFrozenDirectory("/")
	b.addMount("tmpfs", generatedPath, "mode=755")
	if root.IsOnHost {
		b.addSystem()
	} else {
		b.addImage()
	}
	b.addVarTemporary()
	b.addDirectory("/sys")
	b.addDevices()
	b.addReportPipe()
	if root.HasTerminal {
		b.addBind("/dev/tty", "/dev/tty", unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID)
	}
	b.addMount("proc", "/proc", "")
	b.addTaskDirectories()
	for _, directory := range root.ToolDirectories {
		b.addInstallation(string(directory), string(directory))
	}
	for _, path := range root.PrivatePaths {
		b.hidePath(string(path))
	}
	b.addPrefixes(root)
	b.guardPrograms(root)
	// These have the files of other users, so they follow all that resolves a link of the image.
	b.addBind("../"+imageDirectory, imagesPath, readOnlyAttributes)
	b.addBind("../"+sharedDirectory, sharedPath, writableAttributes)
	b.apply(runnerPath, func(path string) error { return os.Chmod(path, 0) })
	b.apply("/", func(path string) error {
		if err := unix.Chdir(path); err != nil {
			return err
		}
		if err := unix.PivotRoot(".", "."); err != nil {
			return err
		}
		return errors.Join(unix.Unmount(".", unix.MNT_DETACH), unix.Chdir("/"), unix.Sethostname([]byte(b.hostname)))
	})
	b.prefix = ""
	b.freezeDirectories()
	return b.err
}

func (b *rootBuilder) addSystem() {
	for _, pattern := range imagefile.HostPatterns {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			if destination, err := os.Readlink(path); err == nil {
				b.addLink(destination, path)
			} else {
				b.addBind(path, path, readOnlyAttributes)
			}
		}
	}
	for target, content := range generatedFiles {
		b.addFile(target, content)
	}
	b.addDirectory(overridePath)
	// Some builds of mawk print integers above 2^31 wrongly.
	if gawk := findProgram(systemPathValue, "gawk"); gawk != "" {
		b.addLink(gawk, overridePath+"/awk")
	} else {
		b.addFile(overridePath+"/awk", missingAwkScript)
		b.apply(overridePath+"/awk", func(path string) error { return os.Chmod(path, 0o755) })
	}
}

// missingAwkScript is a guard, as in program_guards.go.
const missingAwkScript = `#!/bin/sh
echo "awk: a task on the host needs gawk, which this node lacks; ask an administrator to install it, or use --image" >&2
kill -SYS $$
`

func (b *rootBuilder) addDevices() {
	for _, device := range []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"} {
		b.addBind(device, device, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID)
	}
	b.addLink("/proc/self/fd", "/dev/fd")
	for descriptor, name := range []string{"stdin", "stdout", "stderr"} {
		b.addLink(fmt.Sprint("/proc/self/fd/", descriptor), "/dev/"+name)
	}
	b.addMount("tmpfs", sharedMemoryPath, "mode=755")
}

func (b *rootBuilder) addTaskDirectories() {
	b.addBind(scratchDirectory, scratchPath, writableAttributes)
	b.addDirectory(emptyPath)
	b.addDirectory(assetsPath)
	b.addDirectory(workerMemoryPath)
	b.addDirectory(initLayer)
	b.addDirectory(scratchPath + outputPath)
	b.addBind(b.prefix+scratchPath+outputPath, outputPath, writableAttributes)
	b.addDirectory(workPath)
	b.addDirectory(scratchPath + temporaryPath)
	b.addBind(b.prefix+scratchPath+temporaryPath, temporaryPath, writableAttributes)

	b.addMount("tmpfs", writableInput, "mode=755")
	b.addBind(inputDirectory, linkedInputPath, readOnlyAttributes)
	b.addBind(b.prefix+writableInput, inputPath, readOnlyAttributes)
}

// hidePath covers a host path that a system or tool directory has exposed.
func (b *rootBuilder) hidePath(target string) {
	if resolved, err := filepath.EvalSymlinks(target); err == nil {
		target = resolved
	}
	host, err := os.Stat(target)
	exposed, exposedErr := os.Stat(b.prefix + target)
	switch {
	case err != nil || exposedErr != nil || !os.SameFile(host, exposed):
	case host.IsDir():
		b.apply(target, func(path string) error { return unix.Mount("tmpfs", path, "tmpfs", unix.MS_RDONLY, "mode=0") })
	default:
		b.addBind(os.DevNull, target, readOnlyAttributes)
	}
}

// findProgram searches a PATH value as bash does, and returns "" if there is no such program.
func findProgram(searchPath, name string) string {
	for directory := range strings.SplitSeq(searchPath, ":") {
		if path := directory + "/" + name; isExecutable(path) {
			return path
		}
	}
	return ""
}

func isExecutable(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && unix.Access(path, unix.X_OK) == nil
}

var errUnusableTools = errors.New("tasks cannot use the tool directory")

// checkToolDirectories refuses a directory that a task's own mounts would cover, or that PATH cannot name. Tasks would run the system's programs instead.
func checkToolDirectories(directories []string) error {
	for _, directory := range toAbsolutePaths(directories) {
		isCovered := func(mountPath string) bool { return isInDirectory(string(directory), mountPath) }
		if isCovered(workPath) || isCovered(inputPath) || isCovered(outputPath) || strings.Contains(string(directory), ":") {
			return fmt.Errorf("%w %s: its path must have no colon, and lie outside their own %s, %s and %s", errUnusableTools, directory, workPath, inputPath, outputPath)
		}
	}
	return nil
}
