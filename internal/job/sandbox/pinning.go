package sandbox

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A short task in a real bash switches about 35 times between processes that mostly wait for one another. On one core
// that needs no interrupt of another, and their shared pages stay in its cache. See journal/real-bash.md.

// pinning keeps the runner, its residents and the forks of a shell server on one core, for one request at most.
type pinning struct {
	// allowedCores are those of the node. They are empty if a task would see its real mask, so that nothing is pinned.
	allowedCores unix.CPUSet
	isPinned     bool
}

// setAffinity ignores errors, since the thread may have ended.
func setAffinity(threadID int, cores *unix.CPUSet) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SCHED_SETAFFINITY,
		uintptr(threadID), unsafe.Sizeof(*cores), uintptr(unsafe.Pointer(cores)), 0, uintptr(ptraceKey), 0)
}

func (r *Runner) setOwnAffinity(cores *unix.CPUSet) {
	setAffinity(0, cores)
	for _, s := range r.residents {
		setAffinity(s.pid, cores)
	}
}

// pinToCurrentCore leaves the choice to the kernel, which has woken the runner for its request on an idle core if any.
func (r *Runner) pinToCurrentCore() {
	if r.pinning.isPinned || r.pinning.allowedCores.Count() == 0 {
		return
	}
	var core uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	var cores unix.CPUSet
	cores.Set(int(core))
	r.setOwnAffinity(&cores)
	r.pinning.isPinned = true
}

func (r *Runner) unpinRunner() {
	if r.pinning.isPinned {
		r.setOwnAffinity(&r.pinning.allowedCores)
		r.pinning.isPinned = false
	}
}

// unpinThread takes a thread of a task that has begun with StartFromServer.
func (e *Execution) unpinThread(threadID int) {
	if e.pinning.allowedCores.Count() > 0 {
		setAffinity(threadID, &e.pinning.allowedCores)
	}
}

// unpinTask follows each check of the limits, which a short task does not reach. One pass could miss a concurrent fork.
func (e *Execution) unpinTask() {
	if e.tracer != nil && e.tracer.SyscallHook != nil {
		e.unpinRunner()
		for threadID := range e.tracer.ListThreads() {
			e.unpinThread(threadID)
		}
	}
}
