package sandbox

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// The layers of the working directory. Init writes to initLayer, which the job's sandboxes share. Tasks
// write to taskLayer, which is an overlay's upper layer if there was an Init.
const (
	initLayer        = runnerPath + "/init"
	taskLayer        = scratchPath + "/task"
	overlayDirectory = scratchPath + "/overlay"

	directoryMode = 0o755

	// The IPC control commands that count a namespace's objects.
	shmInfoCommand = 14
	semInfoCommand = 19
	msgInfoCommand = 12
)

// workspace is everything that a task can write to: the working and output directories, /tmp, /dev/shm and System V IPC.
type workspace struct {
	// assets are mount points in the working directory.
	assets []string
	// work is the layer that receives the current command's writes.
	work, output, temporary, sharedMemory writableDirectory
	// workerDisk and workerMemory are nil, or hold the outputs of a worker's tasks.
	workerDisk, workerMemory *writableDirectory
	// device is the scratch file system's.
	device               uint64
	isOverlay, isEntered bool
	// initNames are the entries of initLayer.
	initNames []string
	// hardLinks has the paths of each file of initLayer with several. See describeHardLinks for the other two.
	hardLinks  [][]string
	linkDigest uint64
	linkBytes  int64
	// beforeReplacement ends the processes that would stay in a working directory or an IPC namespace that is about to be replaced.
	beforeReplacement func()
}

type writableDirectory struct {
	descriptor int
	// kept are entries that belong to the sandbox.
	kept         []string
	isUpperLayer bool
}

func (w *workspace) open(setup *sandboxpb.Setup) (err error) {
	// The size is a backstop above the memory limit, which counts these files.
	size := fmt.Sprint("size=", getBackstop(setup.MemoryLimitBytes))
	if err := unix.Mount("", sharedMemoryPath, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, size); err != nil {
		return fmt.Errorf("limit the size of %s: %w", sharedMemoryPath, err)
	}
	for _, asset := range setup.Assets {
		w.assets = append(w.assets, string(asset))
	}
	if err := mountJobFiles(setup); err != nil {
		return err
	}
	switch {
	case setup.RunsInit:
		err = w.mountLayer(initLayer)
	case setup.HasInit:
		err = w.enterInitFiles(setup.HasHardLinks)
	default:
		err = errors.Join(os.Mkdir(taskLayer, directoryMode), w.mountLayer(taskLayer))
	}
	if err := errors.Join(err, w.output.open(outputPath), w.temporary.open(temporaryPath), w.sharedMemory.open(sharedMemoryPath)); err != nil {
		return err
	}
	// The mount point of a tool directory may lie in /tmp.
	if w.temporary.kept, err = listDirectory(w.temporary.descriptor); err != nil {
		return err
	}
	var stat unix.Stat_t
	err = unix.Fstat(w.work.descriptor, &stat)
	w.device = stat.Dev
	return err
}

// mountJobFiles mounts the job's assets and init layer, and drops the way to those of other jobs.
func mountJobFiles(setup *sandboxpb.Setup) (err error) {
	directory := sharedPath + "/" + setup.JobFiles + "/"
	if len(setup.Assets) > 0 {
		err = mountPrivateView(directory+assetsDirectory, emptyPath, assetsPath)
	}
	if len(setup.InitDirectory) > 0 {
		err = errors.Join(err, bindMount(imagesPath+string(setup.InitDirectory), initLayer, readOnlyAttributes))
	} else if setup.HasInit {
		err = errors.Join(err, bindMount(directory+initDirectory, initLayer, writableAttributes))
	}
	return errors.Join(err, unix.Unmount(sharedPath, unix.MNT_DETACH), unix.Unmount(imagesPath, unix.MNT_DETACH))
}

// mountLayer makes an empty layer the working directory.
func (w *workspace) mountLayer(layer string) error {
	for _, asset := range w.assets {
		info, err := os.Stat(assetsPath + "/" + asset)
		if err == nil && info.IsDir() {
			err = os.Mkdir(layer+"/"+asset, directoryMode)
		} else if err == nil {
			err = unix.Mknod(layer+"/"+asset, unix.S_IFREG|0o444, 0)
		}
		if err != nil {
			return err
		}
	}
	w.work.kept = w.assets
	return errors.Join(bindMount(layer, workPath, writableAttributes), w.enter(layer))
}

// enterInitFiles makes the finished init layer the state in which tasks start.
func (w *workspace) enterInitFiles(mayHaveHardLinks bool) (err error) {
	if w.initNames, err = listPath(initLayer); err == nil && mayHaveHardLinks {
		w.hardLinks, err = listHardLinks(initLayer)
	}
	if err != nil {
		return err
	}
	return w.mountOverlay()
}

func (d *writableDirectory) open(path string) (err error) {
	d.descriptor, err = openDirectory(unix.AT_FDCWD, path)
	return err
}

// enter completes a newly mounted working directory. Tasks inherit it from the runner.
func (w *workspace) enter(layer string) error {
	for _, asset := range w.assets {
		if err := bindMount(assetsPath+"/"+asset, workPath+"/"+asset, readOnlyAttributes); err != nil {
			return err
		}
	}
	w.isEntered = true
	return errors.Join(unix.Chdir(workPath), w.work.open(layer))
}

// mountOverlay replaces the working directory with a fresh copy-on-write view of Init's files.
func (w *workspace) mountOverlay() error {
	if w.isEntered {
		w.beforeReplacement()
		closeAll(w.work.descriptor)
		if err := errors.Join(unix.Chdir("/"), unix.Unmount(workPath, unix.MNT_DETACH)); err != nil {
			return err
		}
	}
	for _, directory := range []string{taskLayer, overlayDirectory} {
		if err := errors.Join(os.MkdirAll(directory, directoryMode), removeContents(directory), os.Chmod(directory, directoryMode)); err != nil {
			return err
		}
	}
	// Without volatile, each unmount would sync the node's whole file system.
	const options = "lowerdir=" + initLayer + ",upperdir=" + taskLayer + ",workdir=" + overlayDirectory + ",userxattr,volatile"
	if err := unix.Mount("overlay", workPath, "overlay", unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return fmt.Errorf("mount an overlay of the init command's files: %w", err)
	}
	w.isOverlay, w.work.isUpperLayer, w.work.kept = true, true, nil
	if err := w.enter(taskLayer); err != nil {
		return err
	}
	return w.restoreHardLinks()
}

// leftovers is what a task had in its directories at its end.
type leftovers struct {
	usedBytes                    int64
	hasWorkFiles, hasOutputFiles bool
}

// reset restores the state in which a task starts, except in the output directory, which the node empties.
// After Init, what it left in the working directory becomes part of that state.
func (w *workspace) reset(isAfterInit bool) (left leftovers, err error) {
	left.hasWorkFiles, left.hasOutputFiles = !w.work.isClean() || w.hasChangedHardLinks(), !w.output.isClean()
	if !isAfterInit && left == (leftovers{}) && w.temporary.isClean() && w.sharedMemory.isClean() && !hasIPCObjects() {
		return left, nil
	}
	err = runPrivileged(func() error {
		left.usedBytes, _ = w.measureScratch()
		if hasIPCObjects() {
			w.beforeReplacement()
			if err := unix.Unshare(unix.CLONE_NEWIPC); err != nil {
				return err
			}
		}
		return errors.Join(w.resetWork(isAfterInit), w.temporary.clean(), w.sharedMemory.clean(), w.output.resetAttributes())
	})
	return left, err
}

func (w *workspace) resetWork(isAfterInit bool) error {
	if isAfterInit {
		return w.enterInitFiles(true)
	}
	if !w.isOverlay {
		return w.work.clean()
	}
	changed, err := listExcept(w.work.descriptor, w.work.kept)
	if err != nil {
		return err
	}
	// A layer must not be changed under its overlay, and only a new overlay undoes a change to Init's files.
	if slices.ContainsFunc(changed, func(name string) bool { return slices.Contains(w.initNames, name) }) || w.hasChangedHardLinks() {
		return errors.Join(w.work.resetAttributes(), w.mountOverlay())
	}
	merged := writableDirectory{kept: w.initNames}
	if err := merged.open(workPath); err != nil {
		return err
	}
	defer unix.Close(merged.descriptor)
	return merged.clean()
}

func (d *writableDirectory) isClean() bool {
	var stat unix.Stat_t
	if unix.Fstat(d.descriptor, &stat) != nil || stat.Mode != unix.S_IFDIR|directoryMode || len(listTaskAttributes(d.descriptor, d.isUpperLayer)) > 0 {
		return false
	}
	names, err := listExcept(d.descriptor, d.kept)
	return err == nil && len(names) == 0
}

func (d *writableDirectory) clean() error {
	if err := d.resetAttributes(); err != nil {
		return err
	}
	return removeExcept(d.descriptor, d.kept)
}

// measure accepts a nil d.
func (d *writableDirectory) measure() (usedBytes int64, isTooDeep bool) {
	if d == nil {
		return 0, false
	}
	var walk treeWalk
	names, _ := listExcept(d.descriptor, d.kept)
	err := walk.visit(d.descriptor, names, 0)
	return walk.usedBytes, err != nil
}

func (w *workspace) measureScratch() (usedBytes int64, isTooDeep bool) {
	_, usedBytes, isTooDeep = w.describeHardLinks()
	usedBytes -= w.linkBytes
	for _, directory := range []*writableDirectory{&w.work, &w.output, &w.temporary, w.workerDisk} {
		directoryBytes, isDirectoryTooDeep := directory.measure()
		usedBytes, isTooDeep = usedBytes+directoryBytes, isTooDeep || isDirectoryTooDeep
	}
	return usedBytes, isTooDeep
}

// measureSharedMemory returns the size of /dev/shm's files and of the System V segments.
func (w *workspace) measureSharedMemory() int64 {
	fileBytes, _ := w.sharedMemory.measure()
	outputBytes, _ := w.workerMemory.measure()
	return fileBytes + outputBytes + int64(getSegmentInfo().residentPages)*pageBytes
}

func (w *workspace) getFreeBytes() int64 {
	var stat unix.Statfs_t
	_ = unix.Fstatfs(w.temporary.descriptor, &stat)
	return int64(stat.Bavail) * stat.Bsize
}

// segmentInfo is struct shm_info.
type segmentInfo struct {
	count         int32
	_             uint64
	residentPages uint64
	_             [3]uint64
}

func getSegmentInfo() (info segmentInfo) {
	_, _, _ = unix.RawSyscall(unix.SYS_SHMCTL, 0, shmInfoCommand, uintptr(unsafe.Pointer(&info)))
	return info
}

func hasIPCObjects() bool {
	// The counts are seminfo.semusz and msginfo.msgpool.
	var semaphores, queues [10]int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SEMCTL, 0, 0, semInfoCommand, uintptr(unsafe.Pointer(&semaphores)), 0, 0)
	_, _, _ = unix.RawSyscall(unix.SYS_MSGCTL, 0, msgInfoCommand, uintptr(unsafe.Pointer(&queues)))
	return getSegmentInfo().count > 0 || semaphores[7] > 0 || queues[0] > 0
}
