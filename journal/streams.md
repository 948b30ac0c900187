# Streams

## Problem

The runner's filters ended at 1 MiB, and the mean object has 6.7 MB. For such a file, GNU gzip and grep took 135 ms of CPU time for 17 MB of text, and on the first scan the node decoded it again for the check.

## Where the work runs

| Option | Result |
| --- | --- |
| The node decodes into the task's stdin | Rejected. Users' work would have the node's priority, and no limit. |
| Another `gzip` binary in the sandbox | Rejected. An image's programs are its own, and it would have to copy gzip's messages. |
| **The runner, one chunk in each round of its event loop** | Chosen. It is in the task's cgroup, and the watchdog and a cancel work as before. |

A plain pipeline starts in the runner. For anything else, the tracer already stops each process after its `execve`. A known decompressor stays stopped there while the runner writes to its stdout, and its first instructions are then replaced by `exit`.
So bash, `zgrep`, scripts and Python's `subprocess` all gain, and nothing parses their text.

A suspended program has not read or written anything, which decides the other cases:

- If its pipe loses its reader, it simply runs, and its own first write gets SIGPIPE or EPIPE. No status or message is imitated. Only its stdin's offset is corrected at its exit.
- If it has a fatal signal pending, it is resumed and dies of that.
- `grep -c`, `wc` and the digests are suspended too. They run after all if their first data comes from anything but a stream.

After damage, the real gzip could run with its first bytes discarded. That needs a proof that our output is a prefix of gzip's, and a second pipe injected into the process. Running the task again needs neither, and at most doubles a rare task.
If stdout has already left the runner, the attempt is replaced. A job whose inputs all have padding or very long lines pays that for each task; there is no back-off.

## Stopping early

`zcat | head` fails for damage in what gzip has buffered, and `zcat | grep rare | head -1` reads on until stdio has flushed twice. A stream that stopped at once would succeed where the programs fail.
So it goes on, without output, as far as the programs could: 8 KiB of each filter's output, and then the rest of gzip's 256 KiB. Damage there means that the programs decide.

## What each change gains

CPU time in ms of the runner and the programs for 17 MB of FASTQ (`BenchmarkStreams`), single runs at a load average of 50 to 160.

| Command | Programs | With streams |
| --- | --- | --- |
| `zcat \| grep -c X` | 135 | 16 |
| `n=$(zcat \| grep -c X)`, with only zcat suspended; with grep too | 163 | 70; 24 |
| `zcat \| grep -cE REGEX` | 173 | 98 |
| `gzip -cd \| awk`, of which gawk is 78 | 205 | 102 |
| `zcat \| python3` | 214 | 120 |

The [decoder](gzip-decoder.md) is 60% of the first row, and the search with six probes in AVX2 5%.
The node's two verifications of the input added 14%. A task of under 250 ms now gets only the second.

## The pipe

gawk reads 4 KiB at a time, and each read wakes the writer of a full pipe. The runner's and the program's ms, three alternating runs at a load average of 150:

| At a full pipe | awk | `grep -cE` |
| --- | --- | --- |
| Wait for POLLOUT; 256 KiB | 43 to 48, and 92 to 100 | 21 to 26, and 53 to 60 |
| Sleep for an adaptive time; 128 KiB | 30 to 34, and 94 to 97 | 30 to 38, and 62 to 69 |
| **The same; 256 KiB** | 30 to 34, and 96 to 99 | 22 to 39, and 53 to 68 |
| Sleep only after a small read; 256 KiB | 37 to 56, and 99 to 115 | 27 to 39, and 56 to 71 |

The sleeps gain a tenth with awk and lose as much with a fast reader. With 24 tasks on four cores the first two were equal.
Commit a868b792 also enlarged the pipes of suspended processes, and had to shrink each at the end so that `pipefail` saw the same SIGPIPE. That gained less than the noise, and 5f0b4285 removed it.
`vmsplice` was not tried: a reader that splices could keep the pages while the runner reuses them.

## Whole jobs

`mobula bench job --command scan` and `scan-awk` with `--inputs 480`, on 32 cores that ran nothing else, in seconds. Three alternating runs of version 3 and a2a8d75d. The write p99 is in ms.

| | `xargs -P32` | Version 3 | Streams |
| --- | --- | --- | --- |
| grep, new inputs, beside 1,500 writes/s | | 7.8, 6.1, 6.2; p99 703, 500, 512 | 2.1, 1.8, 2.4; p99 366, 351, 472 |
| grep, cached, no writes | 3.8, 3.2, 3.6 | | 0.96, 0.91, 0.99 |
| `n=$(zcat \| grep -c X)`, cached, beside writes | | | 2.0, 2.1, 2.3; p99 42, 38, 58 |
| awk, cached, beside writes | | 8.8, 8.7, 8.2; p99 125, 71, 78 | 10.1, 9.3, 10.8; p99 40, 53, 49 |
| awk, cached, no writes | 5.1, 4.4, 4.7 | | 4.6, 4.7, 4.1 |

The last figures are from a second series, at 3beab87c, during which the host withheld 8 to 25% of the vCPUs' time. In it, awk beside writes took 20, 15 and 11 s.

**awk beside writes is slower than in version 3, with about half the CPU time.** My first guess was that the tasks' pipes had reached the kernel's limit, and that the stream then slept too long. That was a real fault, but the limit was three times higher there, and the fix changed nothing.
Dividing the tasks' CPU time by the job's time gives 8 to 9 cores beside writes, for grep and awk alike, against 18 to 25 without writes and 16 in version 3. The tasks' cgroup had meanwhile [become idle](job-critical-path.md), which is the suspect. That has not been tested.

On a new object of 1.1 GB, `zcat | head -1` took 0.37 s and `echo` 0.32, through the CLI on a loaded machine. No 40 GB object was tried.

## The writes beside a first scan

The p99 was high only while the inputs came from the disk. The disk read ahead 8 MiB, and 192 tasks started together. Idle I/O priority does not help once the requests are in the device's queue.
A script that read 192 files of 6 MiB beside a loop of `fdatasync` showed it, twice each on a shared disk:

| Readers at once | MB/s | Longest sync, ms |
| --- | --- | --- |
| 192 | 3,200, 2,500 | 292, 390 |
| 12 | 2,000, 2,800 | 49, 40 |
| 6 | 1,700, 2,200 | 43, 30 |
| 12, in steps of 1 MiB | 1,300, 1,100 | 709, 616, probably from other work on the disk |

So a node now reads inputs of up to 32 MiB two at a time before their tasks start. **The gain for a whole job is unconfirmed:** in the second series the p99 was 1,329, 458 and 278 ms, falling with the time that the host withheld, against 190, 64 and 81 for cached inputs.
Larger inputs are still read by all their tasks at once.

## Not done

- A stream reads only files. A reducer's stdin, and an input that is piped because it is large, uncached and may be read only in part, go to the real gzip and to the node's check.
- A decompressor's failure on a pipe still counts as damage (N470). Accepting it would pass `tar xO | zcat | wc -l` in a script, for a damaged member that no other check sees.

## Where a scan's time goes

Profiles of the whole quiet machine, for 320 inputs beside 1,500 writes a second, which take 8 of the 32 cores.

- **grep.** Decoding and searching are 8 CPU seconds, or 0.4 s of the free cores. Verification is 0.7. The cached job took 1.45 and 1.56 s, because six nodes each admitted 32 tasks: those looked long while they waited for a core, and 192 sandboxes were built for 320 tasks.
  With [launch slots that last](job-launch-pacing.md#tasks-that-only-wait) it took 0.99 and 1.06 s.
- **The first scan** reads 1.7 GB from the disk, since the store writes past the page cache. That alone is 1.4 s at the rate that was reached, and four times the rate of `xargs` would need 3 GB/s.
- **awk.** gawk takes 46 CPU seconds and the runners 18, so the 22 cores that remain need 2.9 s. `xargs` has all 32 for its 100. Without writes the job took 2.5 s against 3.2. The idle cgroup, which was the suspect, is not the cause.
  1.5 times the rate of `xargs` would allow 46 CPU seconds in all.
