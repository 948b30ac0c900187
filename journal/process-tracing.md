# Observing a task's processes

## Problem

The runner saw only the statuses of its own children, and the inserted checks only those of the command's own stages. Everything below was inferred:

| Fact | Inferred from | What remained |
| --- | --- | --- |
| A program crashed in a script | Nothing | `perl ... \| wc -l` in a script gave 300 of 1,000 rows in a job that succeeded (N348) |
| Status 141 is a script that stopped early | The call's words: `.sh`, a relative path, `mkfifo` anywhere in the command | A script on `PATH`, or one that wrote to a FIFO, passed (K11). The subshell that held its pipe hid its closed stdout (N163) |
| A background job failed | `kill -0` and `sleep` in a loop at the shell's end | A job that ended with its shell was missed (N36) |
| A decompressor found damage | A bash script mounted over each known binary, which matched English messages | Other paths were not covered (K11), `ldd` failed (N343), and it needed a process and 2.6 ms (N342) |

## Options

| Way to see an exit at any depth | Result |
| --- | --- |
| `PR_SET_CHILD_SUBREAPER`, being PID 1 | Shows orphans only. A parent's `wait` consumes the status |
| Process connector, taskstats, BSD accounting, `core_pattern` | Need capabilities in the initial namespaces, or are global. A node may run without root |
| A pidfd for each process, with `PIDFD_INFO_EXIT` | Needs Linux 6.15, and something that reports each fork |
| `LD_PRELOAD` around `wait` | Misses static binaries, Go, and `env -i` |
| seccomp notification on `wait4` | Stops before the call, so it has no status |
| `ptrace` with `PTRACE_TRACEME` | Cannot leave a tracee in a group stop that SIGCONT ends, which the watchdog's CPU limit needs |
| **`PTRACE_SEIZE`** with fork, exec and exit events | Needs no privilege outside the sandbox, and shows a failing process while it still has its descriptors |

Only the last was built and timed. The others were ruled out by their documented behavior.

## Design

Package `sandbox/trace` turns stops into events, and `shell.Checker` decides from those and from the command's records.

- **Order without clocks.** The records go to a FIFO, which the runner drains before each event. A shell's record `tested` therefore follows the exit of the stage that it means, and precedes its next fork, so the stage is simply its last child. The earlier records carried `EPOCHREALTIME` and lists of ancestors. The FIFO also ignores `ulimit -f`, `umask` and `rm`.
- **Starting.** The child shares the runner's memory and waits on a futex until it is seized. That memory is not dumpable, so the seize needs `CAP_SYS_PTRACE` in its namespace. For a binary that the task's user may execute but not read, the kernel assigns the memory to an outer namespace, so mode 0711 no longer works.
- **Waking.** Only SIGCHLD announces a stop. A signalfd does not work, because the Go runtime unblocks SIGCHLD in every thread, and one of them discards it. `os/signal` needs a second goroutine to get the runner's only P. So a handler of five instructions writes to an eventfd. It is installed only while the runner waits, so no child that shares its stack inherits it.
- **Threads** are traced too, since JVMs, Go and Python fork from any thread.

### What counts as a tested crash

If every tested stage accepted the crashes below it, `./count.sh || exit 1` would succeed with 300 rows: the script exits 0, and the command never sees a failure. So a test accepts a crash only if the stage has failed, other than by a grep's status 1, or if the handler is `true` or `:`, where failure and success have the same effect.

### Status 141

A binary that SIGPIPE has killed passes, as before. A shell passes if its output has no reader when it exits. Otherwise the runner keeps a write end open for 1 s, so that the reader cannot see the end of its input, and passes the script if the reader stops by itself.

One proof from text remains, since `set -o pipefail; zcat | head` is the last line of many scripts, and bash does not show where it has stopped. The offset of descriptor 255 gives only the top-level command, which may be a loop or `main "$@"`. The text now comes from the observed process, so the call's words, `PATH` and `cd` no longer matter. The rules on nested scripts and FIFOs became one observation: the child with status 141 had lost its reader, and was not the last that the shell forked.

### Decompressors

The status does not tell damage from a missing file, and scripts rely on `zcat *.fq.gz *.fastq.gz` and `zcat f || cat f`. The checker keeps the files of a failed call open, and decodes them after the task, unless the command has tested the failure. Decoding at the exit would have held up the watchdog. A pipe cannot be read again, so any failure on one counts.

### Ignored signals

Passing each signal on unchanged is not transparent. The kernel discards an ignored signal at once, except for a tracee, whose blocked call it then interrupts.
Most calls restart, but a write that has transferred something returns its size. `python3 -u` ignores that size, so a child's exit left 13,107 of 200,000 lines, with status 0. The watchdog's SIGSTOP did the same.

| Option | Outcome |
| --- | --- |
| Block SIGCHLD in tasks | Programs see the mask, and one that installs a handler does not unblock it. |
| Reap a child only while its parent is not writing | Racy, and covers one signal. |
| **Restart the write with its remainder** | Chosen. At the stop of a signal without a handler, or after a group stop, the tracer advances the buffer, follows the call with `PTRACE_SYSCALL`, and returns the sum. |

Only the last was built. It adds one `PTRACE_GETREGSET` to each such stop. SIGPIPE and SIGXFSZ are left out, because the remainder would raise them again without end.
Nothing keeps the signal from waking the thread: `sig_ignored` is false for every tracee, and an explicit `SIG_IGN` for SIGCHLD would reap the children.

The first version covered `write` and `send` on amd64 (N471, N472). What the other cases needed:

| Case | Solution |
| --- | --- |
| `writev`, `sendmsg`, `recvmsg` | The tracer reads the vector and runs one scalar call for each remaining segment, so it never writes to the tracee's memory |
| `sendfile`, `splice`, `copy_file_range` | The same call with a smaller size, unless the output is a pipe: there a short result is normal, and the remainder could block forever |
| `read` of `/dev/zero` or `/dev/urandom`, `getrandom`, `MSG_WAITALL` | These end early too, and were not in the report. `MSG_WAITALL` is continued only on a stream, where it would not merge datagrams |
| EINTR | The call is repeated, and gets its timeout's result once that has passed since the first interruption. The start of the call is unknown, so `epoll_wait` takes up to twice its timeout, and the calls with a `timespec` three times. A socket's timeout starts again each time |
| arm64 | The result has replaced the first argument. The kernel keeps `orig_x0`, and `/proc/PID/syscall` shows it once the tracer has set the call's number again through `NT_ARM_SYSTEM_CALL`. The package's tests passed under `qemu-system-aarch64` with Debian's Linux 6.1 |
| Several threads | SIGCHLD can wake one thread while another dequeues it, so the first never stops. The signal is sent when the tracer reaps the child. So it peeks with `WNOWAIT`, and interrupts all threads of the parent first. Without that, the test's write was short in 2 of 2 runs. |
| The CPU limit | SIGSTOP and SIGCONT also ran the handlers of SIGCONT and SIGCHLD, which end a call legitimately. The watchdog now holds the tracees in a ptrace stop. A persistent process has no tracer, so a task that is throttled in one runs again |

### Signals for a whole process

The race between threads remained for every other sender (N591). A child that was stopped and continued 40 times cut its parent's write short in 3 of 3 runs, with no error. `kill` failed the task, but only if a thread other than the leader took the signal, and `kill -PIPE` was not continued at all.

| Option | Outcome |
| --- | --- |
| Fail or rerun the task when a thread stops with such a signal | Unsound: the writer can exit, which kills that thread, before the tracer has seen its stop |
| Stop at each large write | Two stops for each 64 KiB of every program with threads |
| Hold the parent while the child stops | A listening tracee sends SIGCHLD for SIGCONT before it reports anything |
| **Watch the receiver before the signal is sent** | Chosen. Its threads run under `PTRACE_SYSCALL` from then on, so no call returns unseen |

A stop signal's delivery makes the parent watched. A seccomp filter announces `kill` and its like, whose targets become watched if they ignore the signal, and `PR_SET_CHILD_SUBREAPER`, since an inherited zombie sends SIGCHLD. Only such a process with several threads pays, with up to three stops for each call.

### Signals from the kernel

An ignored signal of a timer has no sender to stop, so it failed the task if the process had threads. That is the first option above, and as unsound (N601).
With a tracer that polls every 5 ms, a process that exits at once had a short write and no error in 48 of 60 runs: with `alarm`, `setitimer`, `timer_create`, `PR_SET_PDEATHSIG`, `F_SETOWN` and `FIOSETOWN`.
A child's exit signal from `clone`, SIGHUP for an orphaned group and SIGXCPU failed the task instead.

| Option | Outcome |
| --- | --- |
| Stop at `exit_group` and `execve`, and look for a thread in a signal stop | Two more stops for every process, and the task still fails. The runner shares the filter, and could not exit |
| Watch the caller only if it ignores the signal at that time | It may ignore it later. Stops at `sigaction` would cost each subshell of bash several more |
| **Watch whoever arms a source** | Chosen. The filter announces those calls, and all nine cases now complete their write |

The sandbox has no other source: no terminals, leases, `F_NOTIFY` or message queues. The failure remains for a signal that nothing has announced.
A program with threads and an `alarm` pays even if it handles the signal: a write of one byte took 163 to 198 µs instead of 0.5, under the test's tracer, which sleeps between its polls. The runner's cost was not measured.
A shell server that started before the runner's first traced task lacked the filter, so the first resident now installs it.

## Wrong guesses

- Everything could be read at the exit stop. zstd closes stdin and stdout before it exits, so a truncated pipe passed. That added the exec event.
- A script with status 141 passed at first whenever it wrote the task's stdout: the runner closed its read end before it asked whether the pipe had a reader.

## Cost

Three alternating runs on 4 cores with cgroup v1, while the machine's load average was 80 on 32 cores, so the CPU times are the reliable ones. Cells are medians in milliseconds a task, before and after.

| Command | CPU, programs | CPU, runner | Wall | Worst wall |
| --- | --- | --- | --- | --- |
| `zcat \| grep -c X` by filters | 0, 0 | 0.12, 0.10 | 0.17, 0.17 | 0.22, 0.19 |
| `trap ...; zcat \| grep -c X` in bash | 10.9, 8.1 | 0.5, 2.1 | 9.9, 8.6 | 10.4, 11.7 |
| `trap ...; sh -c 'zcat \| wc -l'` | 12.3, 7.6 | 0.5, 2.5 | 11.8, 9.2 | 12.0, 14.0 |
| `trap ...; cat \| wc -c`, which had no monitor | 5.4, 5.6 | 0.4, 1.9 | 5.7, 6.2 | 6.2, 11.3 |
| 500 times `/bin/true` in `sh` | 407, 423 | 2.7, 130 | 428, 606 | 680, 3,526 |
| A JVM that prints a line | 53, 59 | 0.7, 8.0 | 50, 154 | 128, 312 |
| A JVM with 4 threads, garbage and null pointers | 8,664, 8,757 | 19, 47 | 2,476, 2,595 | 2,704, 2,723 |
| A Go program that prints a line | 2.8, 3.0 | 0.5, 2.3 | 2.9, 4.7 | 3.2, 5.6 |
| A Go program with 8 goroutines, garbage and nil pointers | 2,591, 2,800 | 3.7, 63 | 687, 802 | 761, 962 |

Tracing alone costs the runner 0.26 ms for each process, in about six stops. Deleting the monitors alone saves 2.8 ms or more for each decompressor. Each signal is a stop too, so the SIGURG with which Go preempts for its collector cost that program 17% of wall time. Both runtimes handled their own SIGSEGV as before.

A stop waits until the runner gets a core. On busy cores that shows in the wall time of short processes, as in the worst runs above. It has not been measured on an idle machine.
