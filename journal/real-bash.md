# Short tasks in a real bash

## Problem

`trap : EXIT; zcat -f | grep -c GATTACA` on 4 to 64 KB took 1.1 times as long as under `xargs -P32`, and the interpreter is not to learn more of bash.
On four cores of a loaded EPYC guest a task took 7.5 ms of CPU time, against 5.0 under `xargs`:

| Part | ms | Note |
| --- | --- | --- |
| bash: its start, the prelude, two forks | 2.9 | |
| The `zcat` script, `gzip`, `grep` | 3.1 | The work itself is about 0.2 |
| The runner | 1.4 | The scratch probe and `kill(-1)` grow with the machine's load |
| The node | 0.1 | |

Decoding the input is 0.05 ms, and namespaces are made once for a sandbox. On 32 cores the same task took 17 ms of the machine's time, with no single lock above 2%:
creating processes does not scale in a virtual machine.

**Roofline.** A real bash forks once for each stage, and a task needs a process of its own. A small bash forks twice in 0.7 ms, so three forks, two persistent
programs (0.6 ms) and the input (0.1 ms) make about 1.8 ms, or 0.35 of `xargs`.

## Design

**A shell server.** Bash starts once, with the whole script, and sources a path that does not exist after the prelude. By then it has parsed the command.
The runner stops it at that `open`, and makes it a loop of `recvmsg` and `clone(CLONE_PARENT)`. Each fork gets a pipe as the result of the `open`, and waits on it until the runner has
seized it and written `RANDOM`, `SECONDS` and the input's variables. `CLONE_CHILD_SETTID` stores its process ID in `dollar_dollar_pid`, which bash exports. That removes
the objections of `persistent-processes.md` to a warm bash. The server is not dumpable, so no task can change it.

**Delegation.** The server's seccomp filter stops each `execve`. If the caller is bash and the program may be persistent, the runner reads the arguments, copies the descriptors and
the working directory, and sends them to a persistent process. It then turns the caller's `execve` into `exit_group`. Bash thus sees its own child end with the right status.
The programs are the real ones: the runner's filters take no part.

| What could tell a delegated call from a real one | Rule |
| --- | --- |
| Ignored signals, other descriptors, `LD_` variables, a changed `PATH` for a wrapper | Read at the call, which then runs as usual |
| `ulimit`, `time`, `kill` | The filter stops these calls too, and delegation ends. A signal during a delegated call voids the execution |
| `getppid`, and all that kills a persistent process | The execution is void, and that program is tried less often |
| The checker's look at a failing process | Only status 0 and a grep's 1 pass, and the grep keeps its name, which decides whether a test accepts a crash |

**One core.** A task switches 35 times and migrated 9 times. The runner pins itself and the idle processes to its current core for one request. A real `execve` and the first check of the limits undo that.

## What each change gains

The machine's load average was 40 to 190, which stretched all CPU times by up to two, so only figures of one row compare. µs a task in `BenchmarkTasks/bash`, without batches.

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Server and delegation, built together: the programs' share of `xargs` | 1.24 | 0.64 | One run each. In the profile, `zcat`, `gzip` and `grep` fell from 0.6 of `xargs` to 0.17, so delegation is most of it |
| One scratch probe for a batch | 1,170 in the runner | A share of it | Profile. ext4 without a journal searches for an inode that was not just deleted |
| SIGCONT to each idle process, and only if the task may have sent a signal | 420 in the runner | 0 | Profile. `kill(-1)` visits every process of the machine |
| The breakpoint in the linker, not in libc, whose page table each fork then copied | 4,200, 4,069 | 4,282, 4,006 | Concurrent runs: no gain. Copying the entries costs as much as their faults |
| One core: programs and runner | 6,739, 6,072 | 5,837, 5,356 | Concurrent runs |

In all, with `mobula bench job --command bash --inputs 2500 --write-rate 0 --costs` on four cores at a load average above 100, three alternating runs; ms of CPU time a task:

| | Programs | Runner | Node |
| --- | --- | --- | --- |
| Before (f25f257) | 12.5, 12.4, 12.7 | 3.7, 3.6, 3.6 | 0.9, 0.9, 0.8 |
| After | 6.3, 6.3, 6.8 | 4.3, 4.0, 4.6 | 0.9, 0.8, 1.0 |

Tasks were too slow there to be batched, and the watchdog checked every few tasks. The wall times, 26 to 29 s before and 20 to 28 s after, decide nothing at that load.
Other commands, as the CPU time of programs, runner and node over that of `xargs`, in two concurrent runs of 800 tasks each with their warm-up:

| Command of `BenchmarkTasks` | Share |
| --- | --- |
| `bash`: `trap : EXIT; zcat \| grep -c` | 0.82, 0.78 |
| `bash_awk`: `cd /tmp; zcat \| awk` | 0.77, 0.64 |
| `bash_files`: `mktemp`, a file, a pattern and four stages | 0.95, 1.00 |
| `bash_array`: an associative array and two substitutions | 1.19, 1.14 |

On 32 cores `xargs -P32` took 7.1 and 7.8 s for 10,000 inputs, which is 24 ms of the machine for each, so its wall time is far above its CPU time here.

## What went wrong

- **Output would have been repeated**, found by reading. A call could be delegated after the node had taken over stdout, and a void execution then ran again.
- I expected the server to halve bash's share. It saves the `execve`, but a fork of a process with 17 anonymous mappings and its 70 page faults costs most of that.
- `/proc/PID` is not free: reading a caller's memory, signals and descriptors is a third of the runner's time.

## What is left

Forks are the limit: 0.5 to 0.6 of a task, nearly all in the kernel's page tables and copy-on-write faults. A command with many substitutions, or with programs such as `mktemp` that cannot persist,
gains little CPU time over `xargs`. A child that goes straight to a delegated call could run in its parent's memory, which the runner would save and restore. From the profile I estimated
a gain of 8% after the copies and one more stop, and did not build it. arm64 has no server, as it has no persistent processes.

The 642 commands of an independent checker and 150 generated ones ran behind `trap : EXIT`, as far as they are valid and do not sleep (747), on five inputs each, with and without these paths.
581 used delegation. Only the output of `time` differed.
