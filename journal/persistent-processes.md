# Persistent processes: not starting programs at all

## Problem

On 300 one-core machines storage CPU set the main job's time, and programs were half of it. In a sandbox alone they were 85%:
`zcat | grep -c X` on 20 KB took 2.0 ms in the programs, of which the work itself is about 0.2 ms. The rest is `execve`, dynamic linking,
page faults and exit. So the roofline of a task is about 0.3 ms: decompression 0.1, grep's start and scan 0.1, four context switches and three copies of the input.

## Options

Probes outside Mobula, 500 runs on one core, two rounds; ms for each run. The fork probe was a preloaded C constructor that is not kept.

| | `grep -c` on 20 KB | `bash -c 'wc -l < <(grep ...)'` |
| --- | --- | --- |
| `vfork` and `execve` | 1.27, 1.28 | 4.4, 4.7 |
| Fork of a process that is already linked | 0.55, 0.73 | 3.9, 4.4 |
| A warm bash that forks a subshell | | 3.3, 3.5 |
| **One process, restored from a snapshot** (in the sandbox benchmark below) | 0.22 to 0.3 | |

A fork still copies page tables, faults on every page that it writes, and exits. A warm bash gains a quarter, and changes `$$`, `$SECONDS` and
`$BASH_SUBSHELL`. Neither was built. Reusing the process, as AFL's persistent mode and Groundhog do, leaves only the program's own system calls.

## Design

The runner starts the program under `ptrace`, and stops it where glibc's linker has relocated everything and **has run no constructor**.
A snapshot at the entry point would be a little faster, but a library that seeds a generator in a constructor, from the clock or `rdrand`, would
give every task the same random numbers, and no check could see that. The runner copies the writable memory into the process, adds a stub of generated
machine code and a seccomp filter, and detaches. No C is involved, and no `ptrace` after that. Tasks share the runner's filter, so it admits `ptrace` only with a random key in an unused argument.

The filter turns `exit_group` into a signal. The stub closes all descriptors, resets signal state, unmaps what the program mapped, restores
the memory, reports the status and waits for the next three descriptors, `argv` and `envp`. It is correct only if nothing else has changed, so the filter is an
allowlist, and **any other system call kills the process and the task runs again in new processes**. That rule replaced a design in which the runner
emulated irregular calls through `SECCOMP_RET_TRACE`: children inherit a filter, so it would have had to trace every descendant for good.
A rerun needs the output held back, hence the limit of 1 MiB, and must be cheap, hence small inputs and short programs only.

`getpid` is irregular, because programs seed generators with it. gawk calls it at each start, so it is allowed there unless the program could read `PROCINFO`.

Two more steps follow the same rule, that only a regular success counts:

- **The runner's own first stage** decompresses or copies the whole input before anything starts, or leaves it to the real program.
- **The interpreter** runs lists, `$(...)`, `echo` and the like without bash, so that their stages can be persistent. It handles no error: bash does, in the rerun.
  A generator of commands at the edge of that subset compares it with bash; 6,500 commands, with 4,575 interpreted runs, showed no difference.

## What each step gains

`BenchmarkTasks/*/cgroups` on one core of a loaded 32-vCPU EPYC guest, three interleaved rounds; wall µs a task, which there is all CPU time.
The variants were temporary edits of one line at commit 7753e61. The first round ran beside heavier load.

| Variant | `zcat \| grep -c` | `gzip -cd \| awk` | `n=$(zcat \| grep -c); echo` |
| --- | --- | --- | --- |
| None of the three | 4,440, 2,410, 2,371 | 5,371, 3,790, 4,067 | 8,322, 7,494, 7,344 |
| Without persistent processes | 2,727, 1,505, 1,669 | 3,629, 2,377, 2,967 | 2,361, 1,494, 1,760 |
| Without the runner's stage | 1,425, 778, 887 | 1,808, 1,126, 1,342 | 1,345, 837, 873 |
| Without the interpreter | | | 8,328, 6,436, 7,133 |
| All | 1,094, 637, 627 | 1,753, 1,138, 1,142 | 1,095, 660, 766 |

The bottleneck then moved four times. Each row is one change against its predecessor, in the same benchmark.

| Change | CPU µs a task, before | After |
| --- | --- | --- |
| One-shot decoder in place of klauspost/compress (commit 9831810 has that): the runner | 520, 308, 303 | 209, 164, 185 |
| The heap's first 132 KiB zeroed instead of unmapped: grep | 315, 246, 268 | 269, 214, 218 |
| Raw non-blocking socket calls, which do not wake Go's monitor thread: the node | 114, 100, 87 | 47, 44, 53 |
| The input's tmpfs inode reused: the runner | 250, 166, 178 | 221, 131, 179 |
| Pipes for stdout and stderr reused: the runner | 207, 138, 155 | 221, 131, 179: within the noise |

On FASTQ the decoder reached 250 and 417 MB/s at levels 1 and 6, and klauspost/compress 97 and 159: with both ends in memory it needs no window and no reader.
It is our own code because it may refuse anything, which keeps it small. The raw calls cut context switches from 12 to 8.5 a task. With pooled input buffers, a raw cached read and a goroutine that goes on
to the next task, measured together, a node of a local cluster fell from 157 and 162 µs to 72 and 94.

In all, on an otherwise idle guest, alternately: one core took 2,907, 2,859 and 2,950 µs a task before (commit 7a30133) and 541, 545 and 601 after (64efd64).
With 32 workers and cgroups, on a host short of cores, 1,340, 965 and 1,151 became 222, 128 and 158.

## What went wrong

- gawk never became persistent at first: it opens `/dev/null` for writing. Opening an existing file for writing is now allowed, so a sandbox with `--init` checks its working directory after every task.
- **A wrong answer, found by reading and then reproduced.** A change to a file of `--init` remounts the working directory, and a persistent process kept the old mount, with the
  change. The first test read only a line that the change left alone. The processes now end before any remount, or a new IPC namespace.
- **A second one, found the same way.** An interpreted command could create a program in `/tmp` and run it, and later tasks then ran the first task's program.
  The interpreter now runs only programs that the node has installed.
- The first limit for a short run, 20 ms, kept a command of ten programs in bash on a loaded machine. It is 100 ms.
- The cost reports lost these processes' CPU time, since nobody reaps them. Runners now report it.

## Review

A model that wrote none of this read the code, and compared about 65 commands on a local cluster with plain bash, each over 23 inputs: empty, binary, NUL bytes,
a long line, 1 MiB and one byte either side, and intact, multi-member, padded, truncated and corrupt gzip. It reproduced seven faults, and each now has a test.

| Fault | Fix |
| --- | --- |
| **A persistent Lua 5.4 printed the same random number in five tasks of six.** It seeds with the time and an address, and a snapshot repeats addresses. No filter can see that | Only listed programs persist. A random heap offset was rejected unbuilt: the retained 132 KiB give 13 bits at most |
| **A comment that ends in a backslash swallowed the next line**, in the interpreter and in direct pipelines. The parser takes it for a continuation | That backslash is masked before parsing |
| `set -e; x=$(! true); echo` went on | A negation that fails after `set` goes to bash |
| `set -o pipefail; if zcat \| grep -q A` took the other branch on 1 MiB: the runner's stage enlarged its pipe and always reported 0 | After `set` the pipe keeps its size, and a broken one is status 141 |
| `mkfifo p; tee p \| paste - p` ran until its timeout: the filter killed `tee`, and `paste` waited for the FIFO | The watchdog's next check kills a void attempt |
| gawk's process ID repeated if a later task's arguments named `PROCINFO` | Each task's arguments are checked |
| On a streamed input, `grep -T`, awk's `system("head -1; head -1")` and `head - -` differed from a file | Those calls get the file |

The decoder held. Of 111,180 mutated streams it accepted 54,354, once their checksums were rewritten to match its own output, and gzip 1.12 printed the same for all, silently.
`--init`, assets and `--env` showed no difference, and no task saw another's data.

Not fixed: on a text with a late NUL byte, how many lines grep prints before "binary file matches" depends on the sizes of its reads, which a pipe does not guarantee.
Two streamed runs equalled the file's. A compressing `gzip` stores the time of a file and not of a pipe.

## What is left

grep spends about 60 µs reading `/proc/self/maps` for its stack overflow handler. Sending the runner several tasks at once would save at most the node's 40 µs, and was not built.
A command outside the interpreter's subset, or a script, still pays for bash and every `execve`: 7 to 10 ms for `wc -l < <(grep X)`, with the checks of its stages, against 5 to 6 under xargs. arm64 has no stub.
`runner-filters.md`, `shell-interpreter.md` and `task-batches.md` go on from here.
