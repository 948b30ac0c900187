package trace

import (
	"iter"
	"maps"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetPaused holds all tracees in their next stop, or resumes them. Unlike with SIGSTOP and SIGCONT, no program gets a
// signal, whose handler would end a blocked call.
func (t *Tracer) SetPaused(isPaused bool) {
	if isPaused == t.isPaused {
		return
	}
	t.isPaused = isPaused
	for _, thread := range t.threads {
		if isPaused {
			thread.interrupt()
		} else {
			thread.resume()
		}
	}
}

// ListThreads returns the IDs of all traced threads.
func (t *Tracer) ListThreads() iter.Seq[int] { return maps.Keys(t.threads) }

func (t *thread) interrupt() {
	t.isInterrupted = true
	_ = t.sendRequest(unix.PTRACE_INTERRUPT, 0)
}

// resume does nothing unless the thread's latest stop has been handled.
func (t *thread) resume() {
	if t.resumeRequest != 0 {
		_ = t.sendRequest(t.resumeRequest, uintptr(t.resumeSignal))
		t.resumeRequest = 0
	}
}

// Wait is wait4 for any child or tracee, without blocking. The result is for HandleStatus. It accepts a nil Tracer.
//
// Reaping a tracee sends SIGCHLD to its parent. That can wake one thread while another takes the signal, so that the
// first returns a partial count without any stop. Therefore each thread of such a parent is made to stop first.
func (t *Tracer) Wait(status *unix.WaitStatus, usage *unix.Rusage) (pid int, err error) {
	const options = unix.WNOHANG | unix.WALL
	if t == nil || !t.hasThreads {
		return unix.Wait4(-1, status, options, usage)
	}
	// This is the kernel's siginfo_t for SIGCHLD.
	var info struct {
		_, _, code, _, pid int32
		_                  [27]int32
	}
	err = unix.Waitid(unix.P_ALL, 0, (*unix.Siginfo)(unsafe.Pointer(&info)), options|unix.WEXITED|unix.WNOWAIT, nil)
	if err != nil || info.pid == 0 {
		return 0, err
	}
	const trappedCode = 4
	if ended := t.threads[int(info.pid)]; info.code != trappedCode && ended != nil && ended.pid == ended.threadID {
		if parent := t.getParent(ended); parent != nil && parent.hasThreads && !parent.hasSignalHandler(unix.SIGCHLD) {
			t.interruptThreads(parent.pid)
		}
	}
	return unix.Wait4(int(info.pid), status, options, usage)
}

// getParent returns the leader of the parent process, or nil if that is not traced.
func (t *Tracer) getParent(child *thread) *thread {
	return t.threads[parseProcField(child.readProcFile("status"), "PPid")]
}

func (t *Tracer) interruptThreads(pid int) {
	for _, thread := range t.threads {
		if thread.pid == pid && !thread.hasEnded {
			thread.interrupt()
		}
	}
}
