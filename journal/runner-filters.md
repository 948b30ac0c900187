# Filters in the runner

## Problem

The main job took 1.6 ms of the machine for each task, and a smaller run without writes 0.96. Runs with `--costs` on a 32-vCPU guest, whose host took 1 to 20% of the time:

| Inputs | Writes a second | Machine CPU, µs a task | Programs | Runner | Node | Metadata | Gateway |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 0 | 953 | 324 | 346 | 148 | 99 | 4 |
| 200,000 | 0 | 885 | 322 | 310 | 141 | 109 | 2 |
| 50,000 | 1,500 | 1,722 | 398 | 454 | 320 | 298 | 177 |
| 200,000 | 1,500 | 1,573 | 381 | 426 | 286 | 278 | 145 |

Nothing grows with the job's size, which was my first guess. The writes cost 5 to 6 ms of the machine each, with the client and the link emulator, or a quarter of its
cores. The largest items of a profile were wake-ups of idle vCPUs (`_raw_spin_unlock_irqrestore` 10%, `finish_task_switch` 6%), and 14 to 20% of the cores were idle.
The writes cost by the second, so a shorter job pays for fewer of them.

Of a task's own 0.8 ms, decompression and grep's scan were 0.15. The rest was grep's start, the input's file, pipes, and four wake-ups.

## Design

The runner already decompressed a first stage. It now computes the commonest calls of twelve GNU programs, at any position of a pipeline. A task that needs no process
writes no input file and opens no pipe. A filter handles no error and no unusual option or input: the program runs then. Regular expressions stay with grep, whose
matcher is faster than Go's and has its own syntax. A seeded test compares output and status with the installed programs.

Running stages one after another differs from running them together only if a writer would have waited for its reader. If the reader takes everything, or the data fits in
a pipe, the sequence is one of the kernel's own schedules. Otherwise SIGPIPE might have ended the writer. For a filter that changes only a status that passes, so the result stands
unless `pipefail` is set. For a process, the task runs again with concurrent stages. `awk '{print} END {exit 3}' | head -1` is the test.

Running filters in the node would save the last two context switches. It was rejected unbuilt: users' work would have the node's priority, and on one core Go polls the network only when idle or after 10 ms.

## What it gains

`BenchmarkTasks/*/cgroups`, one core, gzip files of 4 to 64 KB of FASTQ; wall µs a task, one run each.

| Command | xargs | Before | Filters |
| --- | --- | --- | --- |
| `zcat \| grep -c X` | 7,215 | 565 | 151 |
| `zcat \| cut \| sort \| uniq -c \| sort -nr \| head` | 12,573 | 2,270 | 368 |
| `zcat \| paste - - - - \| sort -k2,2 \| md5sum` | 7,478 | 772 | 672 |
| `gzip -cd \| awk ...` | 7,114 | 765 | 746 |
| `zcat \| sed -n 2~4p \| tr -cd GC \| wc -c` | 9,283 | 8,319 | 7,982 |

The last row showed a fault of another kind: any unquoted `~` sent the command to bash, although only one at the start of a word or after `=` or `:` expands.

## The filters' own speed

Decompression and the search were then three quarters of the runner. Each row is one change; three alternating runs of `zcat | grep -c X` on one core, the runner's µs a task.

| | |
| --- | --- |
| Before | 102, 97, 99 |
| One 16-byte move for a match, and a loop only for long or overlapping ones | 91, 95, 95 |
| The search compares four bytes at eight offsets; `bytes.Index` looks for the first byte, which in DNA is everywhere | 86, 87, 90 |

By itself the decoder went from 396 to 516 MB/s at level 1, and stayed at 640 at level 6. A version with raw pointers and no bounds checks reached 471 and 637, and was dropped:
85% of the symbols are matches, and the time is their chain of three dependent loads.

The main job on a 32-vCPU guest, beside its writes, then took 4.9, 4.1, 4.2 and 4.1 s, and 3.2 and 3.0 s without them. It had taken 10 s.

## What is left

In `gzip -cd | awk`, gawk itself is two thirds of the task, and 8% is its reading of `/proc/self/maps`. Serving it a stored copy would mean patching the program, and was not built.
