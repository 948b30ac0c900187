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
A job takes an earlier one's digests only with its results. At first it did so whenever the clocks showed no change, so with a gateway's clock ahead, `--reuse` after an update took no result and still failed.
Before format 5 is active the record has none, and nodes of version 4 report none.

## Opened files

At first only executed files were compared, so a job could mix libraries, modules and scripts that are an interpreter's operand ([N927](bugs/n927-host-modules-are-mixed.md)).

| Option | Verdict |
| --- | --- |
| The walk of `--reuse`, after each job | 2.9 s of CPU time on each node. It fails jobs for any unrelated update, and cannot compare nodes |
| `/proc/PID/maps` at each exit | Only libraries |
| A fanotify mark on the sandbox's mounts | No stops, but a mark on the host's file system needs real root. Reasoned, not built |
| The rule in the runner's own filter, which its children inherit for free | The runner's own `open` would fail, since it has no tracer |
| **A seccomp stop at each `open` for reading, in traced processes** | Chosen. The files join the programs' reports, so no message or stored shape changes |

A right job must not fail, and equal installations differ in generated files: two runs of `python3 -m venv` differed in 411 of 859 files, all of them compiled modules.
So a cached module is recorded as its source, `/etc` and package metadata are left out, and only ELF, ZIP and text are compared between nodes.
A list of what Java, R, Node.js, Python and Perl report showed three more that no task had asked for: Node.js reads every time zone, and R reads `os-release` and all settings of fonts. Those are left out too.
Any other binary file, such as a JVM's `classes.jsa`, is reported only when it changes under a sandbox: then with both digests, which fails the job through the same comparison.

Three kinds of process would have made the main job pay:

| Process | Treatment |
| --- | --- |
| A fork of a shell server | It has the rule in its filter. With delegated programs it opens nothing for reading: the `bash` command had stops in a sandbox's first three tasks, and none later |
| A persistent process | It is not traced, but its stage has first run in a traced process. Before each result the runner looks again at the host's files that such programs have opened, other than libraries. The main job has none |
| A worker | It opens its input in each task, and cannot lose a filter. Once 200 or more such stops have cost more than its start, a worker without the filter replaces it, and the runner looks at all recorded files again after its first task. Tasks of over 20 ms keep the stops. Once an observed worker has a result, those that the node starts within 3 s of its start get no filter |

CPU time of runner and programs in µs, `BenchmarkTasks`, two alternating runs of 300 tasks on one core at a load average of 150:

| Task | Before | After |
| --- | --- | --- |
| `grep`, a filter | 127, 91 | 110, 105 |
| `awk`, a persistent process | 822, 732 | 676, 925 |
| `bash`, a fork with delegated programs | 3,665, 3,688 | 4,157, 4,057 |
| `bash_awk`, the same | 4,342, 3,430 | 3,601, 4,870 |
| `bash_files`, with new processes | 10,324, 10,517 | 9,841, 10,400 |
| `python`, about 70 opens | 20,493, 19,464 | 24,260, 23,933 |

Only the last row is beyond the noise.

**Wrong guess.** At first every worker had the filter, and a stop was counted as 50 µs. `bench job --command python` with 30,000 inputs on five cores then took 8.7, 8.0 and 8.3 s instead of 8.1, 7.2 and 7.3,
with 90 µs more in the runner for each task. An earlier replacement only traded stops for a second import of numpy in every sandbox. So one observed worker now stands for those that start with it.
With that, four alternating jobs took 6.6 to 7.3 s, and 5.8 to 6.8 s without any stops in workers, on a machine whose speed varied by as much.
By calculation an observed worker costs about 0.6 s of CPU time for its stops and its second start: 4% of that job, and 2 to 3% of the full one on six nodes.
**Second wrong guess.** That start counted as soon as it began, but only a result reports its files. A model tester killed the node during the observed worker's long first task, and the others' results passed uncompared.
A start now counts with its first success. So the up to four workers that a node starts at once are all observed, which multiplies that cost by up to four.
Holding the others' results until the report would keep the lower cost, but would make them wait for a task of any length.
The `bash` command took 4.6, 4.0 and 4.2 s instead of 4.3, 4.0 and 4.4.

**Still missed:** binary data that differs between nodes; a module that one node finds in another directory; the middle of text of over 1 MiB (reading 64 MiB of each file made `head -n1` on 1,000 genomes time out); and a file that only an untraced process opens.

## Cost of the programs' digests

A job on the host writes its record once more for each batch that follows new programs, normally once. Jobs in an image pay nothing.
CPU time of the runner, three alternating runs on one core of a shared machine at a load average of 90, with the other changes of N796 to N824:

| Task | Before, µs | After, µs |
| --- | --- | --- |
| `zcat \| grep -c`, in batches of 16 | 27 to 31 | 29 to 32 |
| `gzip -cd \| awk`, a persistent process | 140 to 172 | 151 to 183 |
| Four new processes | 1,387 to 1,941 | 1,584 to 2,513 |

Each `execve` costs about ten more system calls. Each sandbox reads each of its programs once.
