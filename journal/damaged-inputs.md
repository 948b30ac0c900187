# Damaged inputs

## The problem

Version 3 learned of damage from English messages. A bash script covered each decompressor, and about 30 patterns were matched against stderr for htslib, bwa, Python and Java.
A library whose message was redirected or unknown passed on a truncated file (K11), a log that quoted such a message failed an intact one (N213), and the scripts had faults of their own (N337, N342, N343).

The new rule needs two facts: whether a file is damaged, and whether the task has met the damage. The first costs a full decode, so the second must say how much to decode.
"Read to its end" is too little: gzip, xz and htslib stop at a corrupt block in the middle, and a region query never reads to the end. It is also too much: htslib reads the last 28 bytes of every BAM that it opens.
So the observation is a set of byte ranges, and the check covers those.

## Observing reads

Only the last option was built. The others were rejected from the kernel's interfaces and from how the sandbox mounts its files, not by measurement.

| Option | Why not |
| --- | --- |
| atime | No offsets. A read-only mount or overlay does not update it. |
| inotify, unprivileged fanotify | No offsets, no reader, and no event for mmap. 128 instances for each user. |
| fanotify's pre-content events | They have ranges, but need CAP_SYS_ADMIN in the first user namespace. |
| Page residency | The cache is shared with other tasks and with the check itself, so a result would depend on who else ran. A cached 40 GB file would be decoded for `head`. |
| FUSE | Exact, but ordinary users often cannot open `/dev/fuse`, and every byte would pass through the node. |
| `rchar` of `/proc/PID/io` | It bounds the total, not the file or the position. Python's start alone exceeds a small input. It misses mmap and splice. |
| Offsets sampled by the watchdog | A program closes its file between two samples. |
| A duplicate of each descriptor, held by the runner | It would keep the task's `flock` alive. |
| seccomp notification | A signal interrupts the wait, so `lseek` or `close` would return EINTR to a program whose handler lacks SA_RESTART. |
| A stop at every `read` | A stage that reads its pipe 4 KiB at a time would stop 260,000 times for each gigabyte. |
| A rough bound first, and an exact second run if the file is damaged | Two mechanisms, and the first still needs the targets of seeks. |
| **ptrace stops where an offset is about to be lost** | Chosen. The tracer already holds every process. |

`read` moves the descriptor's offset, so it needs no stop. A second seccomp filter stops `lseek`, `close`, `dup2`, `close_range` and `execve`, and the tracer has the exit; `/proc` then shows how far the offset has moved.
`pread` and `mmap` give their range in their arguments. The linker's mappings have MAP_DENYWRITE, and are let through.
`kcmp` tells which descriptors share an offset. Without that, the shell that holds stdin would be a reader of all that its children have read, and `tail -c 28` would look like a read of the whole file.

What is uncertain counts as read: a whole mapping, the rest of the file for `preadv`, all of it for `sendfile` and `splice` with an offset pointer, and all files for `io_submit` or an undumpable process.

Each range has its process. So only a test of a process that met the damage keeps the outcome, and `python3 -c 'import absent' || ./count.sh` does not.

A pipe has no offsets, so at first any tested failure covered its damage (N390). Only a stop at each `read` names its readers, at 55 µs each, which every reducer would pay.
Sampling the pipe's fill level at each exit would depend on timing. So a task that has both read damage from its pipe and tested a failure is replaced, and runs again with those stops.
Intact inputs pay nothing. The price is that a reader of only the pipe's start, as in `read header; samtools view || echo damaged`, counts as having met the damage.

## Checking

- gzip's framing is parsed here, over klauspost's inflater, because the gzip packages refuse a long name or comment. bzip2 is the standard library's, and zstd klauspost's.
  xz is the port of XZ Embedded, which has the BCJ and delta filters that ulikunitz/xz lacks. CRAM 3 needs only its CRCs.
- A range from the start of a file waits for the sequential check to pass it. Another range of BGZF or CRAM is decoded alone. That has to guess where a block starts, and a stored block can hold another BGZF file,
  so it can only raise a suspicion, which the sequential check then decides.
- A large check is a child process. A thread of the node under SCHED_IDLE would hold up the garbage collector whenever tasks fill the cores. In the runner, a 2 GiB window would count against the task's memory.
- A bomb costs idle CPU time for at most the task's timeout, and no memory or disk beyond the window.
- The runner decodes a small gzip input before the task, and gives the output to the gzip filter. The main job thus decodes once, and is never traced.
- Data after a gzip member is damage unless it is zeros, although gzip only warns: it is also what a corrupt header of the next member looks like.

A file from `zstd --patch-from` fails as corrupt ([N391](bugs/n391-zstd-patch-counts-as-damaged.md)). The decoder reports a match offset beyond its history, as it does for a corrupt offset, and the checksum needs the absent reference.
Accepting that error would pass corrupt files, so the false failure stays.

## What went wrong

- The first version kept a finding of damage with the copy, too. But the check reads the copy before its verification, so a faulty sector would have marked an intact object for good. Only "intact" is kept.
- The check opened `$MOBULA_INPUT_FILE` of a streamed input, which is a placeholder under a lease. Each such task hung for 45 s or more and then ran again. The existing tests passed, only slowly.
- klauspost's zstd takes an end of file inside a frame's magic number for a regular end, and htslib understates the size of a CRAM 2.1 header container. A test of every truncation of two joined files covers both.
- `cat | $Z > f || echo damaged` failed: the reader is `cat`, and the test is in a subshell. A reader now also counts as tested if the reader of its stdout is.
- `{ zcat || true; } | tail -n0` failed, because SIGPIPE ended zcat after it had read all of a small file. A tested SIGPIPE now counts.
- `samtools view -c f chr1 || samtools view f | wc -l` succeeded with half of a truncated BAM. The tested call read the file's end and then failed for its missing index, and any tested reader of the damage covered all others. Now only a failed check or decompressor does. The price is that `samtools view f || cp f ...` fails for the copy.
- A region query whose index led beyond a truncation printed no records and succeeded: `tabix`, and samtools on CRAM, seek there, read 0 bytes and take that for the end. An empty read moved no offset.
  A seek or `pread` beyond the end now counts as a read of the last byte. So does an absolute seek to the very end, which is where an index leads after a cut between blocks. `SEEK_END` and the relative seek of `wc -c` do not.
- Python's `gzip` reads an empty `.gz` as no data, and only `zgrep` was covered, by its `close`. That misses a reader of stdin, which closes nothing, and counts a shell's redirection.
  Failing every task that merely has such a file would break `[ -s FILE ]`. So if an observed file is empty, the filter stops each `read` too.
  200,000 one-byte reads beside an empty asset took 10.4 to 11.9 s instead of 0.3 s (three runs, load average 42), or 55 µs each. Other tasks pay nothing.
  An earlier map's stdout has the input's name and is often empty, so it is exempt.
- The gzip filter's decoder stood in for the check of a small file that starts with plain gzip, and knows no EOF marker. It no longer does if BGZF's subfield occurs anywhere in the file.
- The offset of damage was where our decoder noticed it, which can be far beyond where the task's library did. 256 KiB of zeros in BGZF are valid Huffman codes, while htslib stops at the block's size: bcftools gave 133,876 of 300,000 records.
  Go's bzip2 notices a wrong selector table kilobytes after libbz2. Inflation is now bounded by the BGZF block, and damage that shows while a bzip2 block is read lies at that block's start.

## Numbers

An AMD EPYC guest with a load average of 75 to 165 on 32 cores, so wall times are high and rough.

The main job, `BenchmarkTasks/grep/cgroups`, five alternating runs of 3,000 tasks, in microseconds of CPU time a task:

| | Before | After |
| --- | --- | --- |
| Runner | 130 (125 to 140) | 128 (111 to 138) |
| Node | 23 (23 to 27) | 23 (20 to 27) |

Whole jobs through the CLI on four cores, in milliseconds, three runs in order. An empty job took 207 and 261. The BAM has 979 MB of stored blocks, and the gzip file 128 MB.

| Command | Version 3 | Now |
| --- | --- | --- |
| A region of the new BAM | 1,019, 933, 925 | 323, 269, 248 |
| `zcat \| head -1` | 188, 182, 199 | 314, 400, 330 |
| `zcat \| wc -l` | 4,156, 5,027, 5,028 | 8,303, 4,946, 4,451 |
| `samtools view -c` | 2,611, 649, 725 | 2,656, 675, 566 |

The region query gained because version 3 verified all of a file that a task could seek in, about half a minute for 40 GB. The node now verifies only the observed ranges. No 40 GB object was tried.
The first full read pays for the check, which has no core of its own on a full machine.

One stop took 120 to 165 µs of wall time under that load, against 1 µs for the `pread` itself, and a process started in 3.3 ms instead of 2.4.
A program that seeks a million times therefore loses minutes until its file is known to be intact, and always on a compressed file of 1 GiB or more.

`BenchmarkCheck`, in compressed MB/s on one core: CRAM 1,900, zstd 110, gzip and BGZF 52, xz 11, bzip2 3.7.
`TestCheckAgreesWithTheTools -variants 150` ran 150 truncations and bit flips of each of 12 files against the real programs.

## Several reducers

`--reduce 'wc -l' --reducers 3` succeeded over a truncated gzip object, where one reducer failed (N541). A partition has lines from many objects, so no reducer can check one.
Refusing all compressed data there would be simpler, but would break jobs that only count or hash intact objects. So the task that partitions keeps a copy if the first bytes have a compressed format, and checks that whole. Other data costs a look at 512 bytes.

## A task's own files

A script that hides the failure of Python's `gzip` on a file that the task has made still succeeds. Two observations were considered, and neither was built.
Failing for any hidden non-zero status would fail `python3 -c 'import x' || fallback` in every script, whose tests are not seen.
Checking every compressed file that a task reads would stop each `close` and `lseek` of all tasks, and would fail those that read a file while it grows, or cut one on purpose.
So it is an assumption about scripts, which the manual states.
