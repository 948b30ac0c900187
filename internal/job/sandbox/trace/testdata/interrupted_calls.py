"""Interrupts blocked system calls with signals that the process ignores. Prints the cases whose result is wrong."""
import ctypes, errno, fcntl, os, signal, socket, tempfile, termios, threading, time, traceback

libc = ctypes.CDLL(None, use_errno=True)
PR_SET_CHILD_SUBREAPER = 36
DATA = os.urandom(1 << 20)
SEGMENTS = [DATA[:10], b'', DATA[10:300000], DATA[300000:300001], DATA[300001:]]


def start_child(function):
    pid = os.fork()
    if pid == 0:
        try:
            os._exit(int(function() or 0))
        finally:
            traceback.print_exc()
            os._exit(1)
    return pid


def wait_until_blocked(pid):
    while open(f'/proc/{pid}/stat').read().split()[2] != 'S':
        time.sleep(0.002)


def send_ignored_signals(pid):
    for number in signal.SIGWINCH, signal.SIGURG, signal.SIGCONT, signal.SIGPIPE, signal.SIGXFSZ:
        os.kill(pid, number)
        time.sleep(0.002)


def interrupt_call(call, finish, interrupt=send_ignored_signals):
    """Returns the result of call, or None if finish, which runs in a child after the interruptions, returns true."""
    parent = os.getpid()
    read_end, write_end = os.pipe()

    def interrupt_and_exit():
        wait_until_blocked(parent)
        interrupt(parent)

    def wait_and_finish():
        os.close(write_end)
        os.read(read_end, 1)
        time.sleep(0.02)
        return finish()

    children = [start_child(wait_and_finish), start_child(interrupt_and_exit)]
    os.close(write_end)
    result = call()
    os.close(read_end)
    return None if any([os.waitpid(pid, 0)[1] for pid in children]) else result


def check_send(send, use_socket, expected=DATA, interrupt=send_ignored_signals):
    ends = [end.detach() for end in socket.socketpair()] if use_socket else os.pipe()

    def send_and_close():
        count = send(ends[1])
        os.close(ends[1])
        return count

    def compare_received():
        os.close(ends[1])
        return open(ends[0], 'rb').read() != expected

    count = interrupt_call(send_and_close, compare_received, interrupt)
    os.close(ends[0])
    return count == len(expected)


def wrap_socket(descriptor):
    return socket.socket(fileno=os.dup(descriptor))


def write_at_current_offset(descriptor):
    address = ctypes.cast(DATA, ctypes.c_void_p).value
    vector = (ctypes.c_long * 4)(address, 10, address + 10, len(DATA) - 10)
    return libc.pwritev2(descriptor, vector, 2, ctypes.c_long(-1), 0)


def send_file(descriptor):
    with tempfile.TemporaryFile() as source:
        source.write(DATA)
        source.flush()
        return os.sendfile(descriptor, source.fileno(), 0, 2 * len(DATA))


def splice_pipe(descriptor):
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, len(DATA))
    os.write(write_end, DATA)
    return os.splice(read_end, descriptor, 2 * len(DATA))


def check_receive(receive):
    reader, writer = socket.socketpair()
    writer.send(DATA[:5])
    return interrupt_call(lambda: receive(reader), lambda: writer.sendall(DATA[5:1000])) == DATA[:1000]


def check_timeout(call, expected):
    """Keeps interrupting call, which must still reach its timeout."""
    parent = os.getpid()

    def interrupt_forever():
        while True:
            send_ignored_signals(parent)

    child = start_child(interrupt_forever)
    result = call()
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
    return result == expected


def wait_for_epoll(milliseconds):
    return libc.epoll_wait(libc.epoll_create(1), ctypes.create_string_buffer(16), 1, milliseconds)


def wait_for_signal():
    timeout = (ctypes.c_long * 2)(0, 100_000_000)
    return libc.sigtimedwait(ctypes.create_string_buffer(128), None, timeout), ctypes.get_errno()


def check_handler(check):
    signal.signal(signal.SIGUSR1, lambda *_: None)
    return check(lambda pid: (send_ignored_signals(pid), wait_until_blocked(pid), os.kill(pid, signal.SIGUSR1)))


def check_threads(start_interruptions, is_leader_masked=False):
    """Other threads can take a signal that has woken the writer, since they keep changing their signal masks.

    start_interruptions(pid, wait) starts children, which call wait first. The write is read once they have ended.
    """
    def change_mask():
        mask = ctypes.create_string_buffer(b'\1', 128)
        while not counts:
            libc.sigprocmask(signal.SIG_BLOCK, mask, None)
            libc.sigprocmask(signal.SIG_UNBLOCK, mask, None)

    def wait_until_full():
        while fcntl.ioctl(read_end, termios.FIONREAD, bytes(4)) == bytes(4):
            time.sleep(0.002)

    def read_all():
        os.close(write_end)
        os.read(children_read_end, 1)
        open(read_end, 'rb').read()

    counts, (read_end, write_end), (children_read_end, children_write_end) = [], os.pipe(), os.pipe()
    start_interruptions(os.getpid(), wait_until_full)
    os.close(children_write_end)
    start_child(read_all)
    for _ in range(2):
        threading.Thread(target=change_mask).start()
    if is_leader_masked:
        writer = threading.Thread(target=lambda: counts.append(os.write(write_end, DATA)))
        writer.start()
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        writer.join()
    else:
        counts.append(os.write(write_end, DATA))
    os.close(write_end)
    return counts == [len(DATA)]


def start_exits(_, wait):
    for index in range(40):
        start_child(lambda: (wait(), time.sleep(index / 200)) and 0)


def start_signals(pid, wait, *numbers):
    def send_signals():
        wait()
        for number in 40 * numbers:
            os.kill(pid, number)
            time.sleep(0.002)

    start_child(send_signals)


def start_stops(_, wait):
    read_end, write_end = os.pipe()
    child = start_child(lambda: (os.close(write_end), os.read(read_end, 1)) and 0)
    start_signals(child, wait, signal.SIGSTOP, signal.SIGCONT)
    os.close(write_end)


def start_adoptions(_, wait):
    """A subreaper gets SIGCHLD for each zombie that it inherits."""
    def leave_zombie():
        os.waitid(os.P_PID, start_child(lambda: 0), os.WEXITED | os.WNOWAIT)

    def leave_zombies():
        wait()
        for _ in range(40):
            os.waitpid(start_child(leave_zombie), 0)

    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    start_child(leave_zombies)


def start_kills(pid, wait):
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    start_signals(pid, wait, signal.SIGWINCH, signal.SIGHUP, signal.SIGCHLD, signal.SIGPIPE, signal.SIGCONT)


def check_closed_pipe():
    """The remainder of a write whose reader has gone raises SIGPIPE again."""
    read_end, write_end = os.pipe()
    start_child(lambda: os.read(read_end, 1) and 0)
    os.close(read_end)
    return 0 < os.write(write_end, DATA) < len(DATA)


def receive_segments(reader):
    segments = [bytearray(3), bytearray(400), bytearray(597)]
    reader.recvmsg_into(segments, 0, socket.MSG_WAITALL)
    return b''.join(segments)


CASES = {
    'write': lambda: check_send(lambda fd: os.write(fd, DATA), False),
    'writev': lambda: check_send(lambda fd: os.writev(fd, SEGMENTS), False),
    'pwritev2': lambda: check_send(write_at_current_offset, False),
    'send': lambda: check_send(lambda fd: wrap_socket(fd).send(DATA), True),
    'sendmsg': lambda: check_send(lambda fd: wrap_socket(fd).sendmsg(SEGMENTS), True),
    'sendfile': lambda: check_send(send_file, True),
    'splice': lambda: check_send(splice_pipe, True),
    'recv': lambda: check_receive(lambda reader: reader.recv(1000, socket.MSG_WAITALL)),
    'recvmsg': lambda: check_receive(receive_segments),
    'read': lambda: check_timeout(lambda: len(os.read(os.open('/dev/urandom', os.O_RDONLY), 8 << 20)), 8 << 20),
    'getrandom': lambda: check_timeout(lambda: len(os.getrandom(8 << 20)), 8 << 20),
    'epoll_wait': lambda: check_timeout(lambda: wait_for_epoll(100), 0),
    'sigtimedwait': lambda: check_timeout(wait_for_signal, (-1, errno.EAGAIN)),
    'closed_pipe': check_closed_pipe,
    'threads_and_exits': lambda: check_threads(start_exits),
    'threads_and_stops': lambda: check_threads(start_stops),
    'threads_and_adoptions': lambda: check_threads(start_adoptions),
    'threads_and_kills': lambda: check_threads(start_kills),
    'masked_leader_and_kills': lambda: check_threads(start_kills, is_leader_masked=True),
    # A handler still ends a call, also after an ignored signal.
    'handler_in_writev': lambda: check_handler(
        lambda interrupt: check_send(lambda fd: os.writev(fd, SEGMENTS), False, DATA[:65536], interrupt=interrupt)),
    'handler_in_epoll_wait': lambda: check_handler(
        lambda interrupt: interrupt_call(lambda: wait_for_epoll(-1), lambda: 0, interrupt) == -1),
}

for name, check in CASES.items():
    if os.waitpid(start_child(lambda: not check()), 0)[1] != 0:
        print(name)
