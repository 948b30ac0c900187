package trace

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only SIGCHLD announces that a tracee has stopped. A signalfd cannot receive it, because the Go runtime unblocks it
// in each of its threads, and os/signal needs a second goroutine to run. So a handler in assembly writes to an eventfd.

// notifierDescriptor and notifierIncrement are the arguments of the handler's write call.
var (
	notifierDescriptor int
	notifierIncrement  uint64 = 1 //nolint:unused // The handler reads it.
)

// getHandlerAddresses returns the signal handler, and the code that calls rt_sigreturn after it.
func getHandlerAddresses() (handler, restorer uintptr)

// Notifier is an eventfd that becomes readable when a child or a tracee changes its state.
// A process can have one, and only if it leaves SIGCHLD at its default action otherwise.
type Notifier int

// OpenNotifier returns a notifier that is not enabled.
func OpenNotifier() (_ Notifier, err error) {
	notifierDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return Notifier(notifierDescriptor), err
}

// signalAction is the kernel's struct sigaction.
type signalAction struct {
	handler, flags, restorer uintptr
	mask                     uint64
}

// Enable installs the handler. Until Disable, the caller must start no child that shares its memory.
func (Notifier) Enable() {
	const hasRestorer, usesAlternateStack, restartsCalls = 0x04000000, 0x08000000, 0x10000000
	action := signalAction{flags: hasRestorer | usesAlternateStack | restartsCalls}
	action.handler, action.restorer = getHandlerAddresses()
	setChildAction(&action)
}

// Disable restores the default action.
func (Notifier) Disable() { setChildAction(&signalAction{}) }

// Clear precedes the calls of wait4 that consume the changes.
func (n Notifier) Clear() {
	var count [8]byte
	_, _ = unix.Read(int(n), count[:])
}

// setChildAction cannot fail, since its arguments are valid.
func setChildAction(action *signalAction) {
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), uintptr(unsafe.Pointer(action)), 0, unsafe.Sizeof(action.mask), 0, 0)
}
