"""Interrupts blocked system calls with signals that the process ignores. Prints the cases whose result is wrong."""
import ctypes, errno, fcntl, os, signal, socket, tempfile, threading, time, traceback

libc = ctypes.CDLL(None, use_errno=True)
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
    for number in signal.SIGWINCH, signal.SIGURG, signal.SIGCONT:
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


def check_threads():
    """Other threads can take a SIGCHLD that has woken the writer, since they keep changing their signal masks."""
    def change_mask():
        mask = ctypes.create_string_buffer(b'\1', 128)
        while not is_done:
            libc.sigprocmask(signal.SIG_BLOCK, mask, None)
            libc.sigprocmask(signal.SIG_UNBLOCK, mask, None)

    is_done = False
    read_end, write_end = os.pipe()
    for index in range(40):
        start_child(lambda: time.sleep(0.1 + index / 200))
    start_child(lambda: (os.close(write_end), time.sleep(0.4), open(read_end, 'rb').read()) and 0)
    threads = [threading.Thread(target=change_mask) for _ in range(2)]
    for thread in threads:
        thread.start()
    count, is_done = os.write(write_end, DATA), True
    os.close(write_end)
    return count == len(DATA)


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
    'threads': check_threads,
    # A handler still ends a call, also after an ignored signal.
    'handler_in_writev': lambda: check_handler(
        lambda interrupt: check_send(lambda fd: os.writev(fd, SEGMENTS), False, DATA[:65536], interrupt=interrupt)),
    'handler_in_epoll_wait': lambda: check_handler(
        lambda interrupt: interrupt_call(lambda: wait_for_epoll(-1), lambda: 0, interrupt) == -1),
}

for name, check in CASES.items():
    if os.waitpid(start_child(lambda: not check()), 0)[1] != 0:
        print(name)
