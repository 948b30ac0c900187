# Compose: links first, one file later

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
