# Compose: links first, one file later

Equal parts now [skip all of this](#parts-at-their-final-offsets). What follows is still the path for all others.

Completing a multipart upload of 10,000 parts must answer within seconds, but tasks need one plain file. Consolidation
measured 450 and 520 MB/s (`BenchmarkConsolidate`, 512 MiB), so copying 40 GB before the reply would take about 80 s.

| Option | Why not (reasoned, not measured) |
| --- | --- |
| Write each part at its final offset | Offsets are unknown until Complete: parts may be uneven, resent or left out. |
| Reflinks | ext4 has none, and parts are not block-aligned. |
| A manifest that refers to the source copies by ID | The sources could not be deleted independently, which needs durable reference counts. |
| **Hard links and a manifest** | The file system keeps the reference counts. |

`BenchmarkCompose10000Parts` takes 0.73 and 0.84 s for 52 GB (machine and load as in `segments-and-index.md`; all
parts are links to one cached file, so cold inodes would add time). One plain source needs two links and no manifest.
All small sources are copied into one part, so they cost two fsyncs together. At the file system's limit of links to one
file (65,000 on ext4), the bytes are copied.

## Consolidation

The plan was `copy_file_range`. It was dropped before measurement: a part starts at an arbitrary offset, so its block
CRCs do not apply to the result. Computing new ones needs the bytes in memory, and computing them from an unverified
copy would make damage look intact. Consolidation therefore reads through the verifying path and writes like an upload.

Every 64 MiB it syncs the output, replaces the manifest with one whose first extent is the output, and only then unlinks
the parts that are no longer named. The extra space is that step plus one part, provided that the sources have been
deleted; the background work waits five seconds for that. Every intermediate state is an ordinary manifest, so reads,
crash recovery and composing from a half-consolidated copy need no special case.

`OpenFile` runs the same steps itself without pauses, while the background goroutine sleeps as long as it works. That
gives a waiting task priority without a queue.

## Tasks that do not wait

The first job over a multipart object waited 2.2 s for each GB, and the large-input job took several times as long as xargs.

The wrong guess was that the disk was slow. On this guest a cold buffered read of 300 MB took 0.6 CPU seconds, at 460 to 490 MB/s, and a direct one
0.05, at 930 to 1,100 MB/s: filling the page cache costs more than grep. Consolidation and streams now read with `O_DIRECT`, three chunks ahead.

| Option for the task | |
| --- | --- |
| FUSE over the parts | General, but an ordinary user often cannot open `/dev/fuse` (not built) |
| Parts written at guessed offsets of one file | Would also save the second write of each upload, but a resent part could damage a confirmed one, and it changes the stored format (not built) |
| A pipe for every command | `head -1; sort` silently loses lines on a pipe, and `wc` pads differently |
| **A pipe if the command's syntax shows one sequential reader** | Any program could still open `$MOBULA_INPUT_FILE`. So that is a sparse file under a write lease: `stat` works, and an open blocks and voids the attempt |

One run each, on four cores of a loaded machine with a shared disk; seconds.

| | Version 1 | Now |
| --- | --- | --- |
| `head -1` directly after the upload of 3 GiB | 11.4 | 0.25 |
| Then `wc -l` | 1.2, from the cache | 4.6, from the disk |
| Then a command that opens the file | 1.1 | 13.0, the consolidation |

| `large-job --inputs 12 --max-size 536870912`, where xargs over cached files takes 1.0 to 1.3 | First run | Second | Third |
| --- | --- | --- | --- |
| Files, directly after the upload | 5.8 | 2.2 | |
| Files, consolidated but cold | 5.1 | 4.2 | 2.0 |
| Streams through the page cache | 3.6 | 3.2 | 2.9 |
| **Direct streams** | 2.8 | 2.8 | 2.9 |

The price is that repeated jobs never warm the cache, and stay at the disk's rate. Most data of a large store is read once between evictions, so the
first run decided. An input that something else has cached is still given as a file. `BenchmarkConsolidate` is bound by this disk either way: 385, 189 and 309 MB/s before, 410, 316 and 355 after.
A command that needs the file still waits for all of it. [large-inputs.md](large-inputs.md) later reversed the choice of direct streams.

## Parts at their final offsets

The table above rejects this twice, and both reasons were too quick. Offsets are unknown in general, but the AWS CLI, the SDKs, rclone, s5cmd and `mobula cp`
all send parts of one size in whole mebibytes, so part N belongs at N − 1 times its own size. And the format needs no change: a manifest can already name a range of a linked block file.
So each part is a composed copy with one extent of a shared file, the *assembly*. Repair, scrub, deletion and recovery see ordinary copies.

| Hazard | Rule |
| --- | --- |
| A resent part overwrites a confirmed one | A range that a copy may have named is never written again, even after that copy's deletion, which a crash can undo. The new part gets its own file, and the completion compares the bytes. |
| A part is longer than announced | The node refuses the chunk. |
| A stalled upload writes after the completion | An assembly with an open writer is not completed, and a completed one takes no part. |
| The short last part arrives first | Assemblies are keyed by upload and part size, so nothing is guessed. |
| A failed fsync | Closes the assembly. |
| Part 10,000 of 5 GB makes a 50 TB sparse file | A part may lie at most 256 slots beyond the number taken. |

I first meant to hand the assembly to consolidation as its finished prefix, which needed almost no code. But one relocated or resent part in the middle of 5,000 would then have
cost the whole rewrite. Filling the gaps in the completion covers those and the last part with one loop. Comparing CRCs instead of bytes would have let two parts with one CRC-64 swap.

The table of assemblies is in memory. Storing it would save the rewrite of the uploads that span a node's restart, and add a format. At first the fallback also cost space:
a shared file was freed only with its last extent, so an object larger than the free space filled the disk and never became a file. The new copy now links an assembly once, and while
that is its only link, consolidation punches out what it has copied.

A 40.4 GB upload from a pipe, on a 32-core guest, one run: a task that opens `$MOBULA_INPUT_FILE` started 0.09 s after the submission, directly after the upload. At 2.2 s a gigabyte it would have waited 89 s.
