# Comparing the host's programs

**Problem.** A job on `host` succeeded with a mix of programs from nodes that differ, or from before and after an update (K14). Version 3 inferred a job's software from the words of its command,
which both missed files and failed jobs for unused ones, and [was deleted](init-once.md#the-hosts-files). Only the chosen options were built.

## What is compared

| Option | Verdict |
| --- | --- |
| The heartbeat's digest of all programs' names and sizes | Any unused difference would fail every job |
| `/proc/PID/exe` at each `execve` | It misses scripts, and `python3` is `python3.11` on one node and `python3.12` on another |
| **The path in `AT_EXECFN`, and the interpreter under its name in the `#!` line** | Chosen |

A program on the default `PATH` goes by its base name, so that a node's tool directory is compared with another's `/usr/bin`. A fast path records the file that it stands in for, once.
The runner computes the CRC-64, because a sandbox keeps the mounts of its start, in which the node may no longer find the same file. It does so again when the inode, size or ctime differs.

## Where

| Option | Verdict |
| --- | --- |
| A list in each result | Each of millions of rows would grow, and each task of a filter would pay |
| **Each session reports a job's programs once, before the outcomes that depend on them** | Chosen. A second digest fails all unfinished tasks, as a failed `--init` does |
| Run the task on another node | Nothing says which version is the right one |

The accepted results then all have the first digests. A successor and a job that reuses them need those, so they are written to the record. A checkpoint a second later would leave a gap.
At first a commit waited for that write, which cost each job a round trip. Now both travel together, and the results of those batches carry the digests that the record still lacks, up to 16.
Putting the previous job's digests into the claim was rejected: a successor could not tell them from used ones, and would fail a job for an earlier update.
Before format 5 is active the record has none, and nodes of version 4 report none.

## What is not compared

Libraries, modules, data files, and scripts that are an interpreter's operand (N927). To see them, the tracer would have to stop at each `open`, which costs Python's start hundreds of stops, and a persistent process is not traced.
A data file may have gigabytes, and compiled Python modules differ between equal installations. A walk of all visible files after each job takes 2.9 s of CPU time on each node, would fail jobs for any unrelated update,
and cannot compare nodes. An image pins all of them.

## Cost

A job on the host writes its record once more for each batch that follows new programs, normally once. Jobs in an image pay nothing.
CPU time of the runner, three alternating runs on one core of a shared machine at a load average of 90, with the other changes of N796 to N824:

| Task | Before, µs | After, µs |
| --- | --- | --- |
| `zcat \| grep -c`, in batches of 16 | 27 to 31 | 29 to 32 |
| `gzip -cd \| awk`, a persistent process | 140 to 172 | 151 to 183 |
| Four new processes | 1,387 to 1,941 | 1,584 to 2,513 |

Each `execve` costs about ten more system calls. Each sandbox reads each of its programs once.
