"""Arms the source of an ignored signal that sys.argv[1] names, and exits at once after a write that the signal wakes.

Other threads can take the signal, since they keep changing their masks. Prints the count if the write is short.
"""
import ctypes, fcntl, os, resource, select, signal, socket, struct, sys, threading, time

libc = ctypes.CDLL(None)
PR_SET_PDEATHSIG, FIOSETOWN = 1, 0x8901
DATA = bytes(1 << 20)


def start_child(function):
    if os.fork() == 0:
        function()
        os._exit(0)


def wait_until_full():
    select.select([read_end], [], [])
    time.sleep(0.05)


def arm_posix_timer():
    timer = ctypes.c_void_p()
    assert libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer)) == 0
    assert libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 1_000_000, 0, 300_000_000), None) == 0


def arm_parent_death():
    if os.fork() != 0:
        wait_until_full()
        os._exit(0)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGALRM, 0, 0, 0)


def arm_descriptor(set_owner):
    receiver, sender = socket.socketpair()
    descriptor = receiver.detach()
    set_owner(descriptor)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)
    start_child(lambda: (wait_until_full(), sender.send(b'1')))


def arm_exit_signal():
    number = {'x86_64': 56, 'aarch64': 220}[os.uname().machine]
    if ctypes.PyDLL(None).syscall(number, *map(ctypes.c_long, (signal.SIGALRM, 0, 0, 0, 0))) == 0:
        wait_until_full()
        os._exit(0)


def arm_orphaned_group():
    """A process group with a stopped member gets SIGHUP when it loses its last parent in the session."""
    os.setsid()
    if os.fork() != 0:
        wait_until_full()
        os._exit(0)
    os.setpgid(0, 0)
    start_child(lambda: os.kill(os.getpid(), signal.SIGSTOP))


def arm_cpu_limit():
    resource.setrlimit(resource.RLIMIT_CPU, (1, 100))
    while time.process_time() < 0.95:
        pass


def change_mask():
    mask = ctypes.create_string_buffer(b'\1', 128)
    while True:
        libc.sigprocmask(signal.SIG_BLOCK, mask, None)
        libc.sigprocmask(signal.SIG_UNBLOCK, mask, None)


def read_all():
    os.close(write_end)
    wait_until_full()
    time.sleep(1.2)
    open(read_end, 'rb').read()


for number in signal.SIGALRM, signal.SIGIO, signal.SIGHUP, signal.SIGXCPU:
    signal.signal(number, signal.SIG_IGN)
read_end, write_end = os.pipe()
start_child(read_all)
{
    'alarm': lambda: signal.alarm(1),
    'setitimer': lambda: signal.setitimer(signal.ITIMER_REAL, 0.3, 0.001),
    'timer_create': arm_posix_timer,
    'parent_death': arm_parent_death,
    'fcntl': lambda: arm_descriptor(lambda descriptor: fcntl.fcntl(descriptor, fcntl.F_SETOWN, os.getpid())),
    'ioctl': lambda: arm_descriptor(lambda descriptor: fcntl.ioctl(descriptor, FIOSETOWN, struct.pack('i', os.getpid()))),
    'exit_signal': arm_exit_signal,
    'orphaned_group': arm_orphaned_group,
    'cpu_limit': arm_cpu_limit,
}[sys.argv[1]]()
for _ in range(2):
    threading.Thread(target=change_mask).start()
count = os.write(write_end, DATA)
if count != len(DATA):
    os.write(1, b'%d' % count)
os._exit(0)
