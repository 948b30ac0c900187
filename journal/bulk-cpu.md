# The CPU of large transfers

The goal was 0.6 times version 3's CPU for a PUT and 0.5 times for a GET, and 750 MB/s for one upload. **All three were missed.** A PUT costs 0.88 to 0.95 times as much, and a GET 0.77 to 0.96.

## Result

`scripts/bench-transfers`, 1 GiB, on a quiet guest with 32 EPYC cores, AVX2 and no AVX-512, whose one ext4 disk holds all stores. Three alternating runs: median and range.
The CPU is that of all 19 nodes, without the link emulator and the client. It includes 0.6 to 0.8 cores of the metadata nodes and schedulers, which they use at any rate of transfer, so a slow client raises it.

| CPU seconds for each GB | Version 3 | Now | Gateways + stores, before; now | MB/s before; now |
| --- | --- | --- | --- | --- |
| One PUT, by curl | 8.9 (8.5 to 10.2) | 8.3 (7.9 to 8.6) | 4.3 + 3.3; 4.1 + 3.2 | 486; 567 |
| Its GET | 3.9 (3.8 to 9.2) | 3.3 (3.0 to 3.5) | 1.5 + 1.8; 1.2 + 1.4 | 846; 927 |
| `cp` up | 11.5 (10.8 to 11.5) | 10.1 (9.8 to 10.6) | 4.6 + 5.2; 3.8 + 4.8 | 524; 530 |
| `cp` down | 4.6 (4.5 to 9.6) | 3.8 (3.5 to 3.8) | 1.8 + 2.3; 1.5 + 1.7 | 1,189; 1,226 |
| `cp` up, HTTPS | 12.2 (11.9 to 12.4) | 11.0 (10.5 to 11.2) | 5.4 + 5.1; 4.6 + 4.9 | 481; 485 |
| `cp` down, HTTPS | 5.3 (5.1 to 5.3) | 4.2 (4.0 to 4.3) | 2.4 + 2.3; 1.9 + 1.6 | 1,047; 1,056 |
| Objects of 6.7 MB up | 11.9 (11.6 to 12.9) | 11.1 (10.2 to 11.1) | 4.8 + 5.4; 3.9 + 5.3 | 673; 711 |
| The same down | 5.3 (5.1 to 10.1) | 4.1 (3.9 to 4.1) | 2.2 + 2.6; 1.7 + 1.9 | 1,697; 1,719 |
| AWS CLI up | 14.8 (14.0 to 15.3) | 14.1 (13.5 to 14.6) | 5.7 + 5.7; 4.9 + 5.8 | 209; 203 |
| AWS CLI down | 6.2 (5.7 to 7.1) | 6.0 (5.4 to 6.1) | 1.7 + 2.3; 1.5 + 2.1 | 244; 239 |

The ranges of the single PUT and of both AWS CLI rows overlap. Version 3's worst GETs are its first run, which filled memory that the guest had never touched.
`mobula bench transfer` uploads at 543 MB/s (537 to 602), and version 3 at 521 (511 to 539). 200 tasks with 4 MiB of stdout take 0.95 to 1.35 s, and in version 3 1.04 to 1.46 s.

## Roofline

Seconds for each GB of `cp`, from shares of a profile and from benchmarks on that machine.

| | PUT | GET | Floor with these libraries |
| --- | --- | --- | --- |
| AES-GCM of `crypto/tls`, 0.35 to 0.4 for each end of each hop | 1.5 | 0.7 | Reached |
| MD5 | 0.85; 1.5 for one stream | | 0.26 with eight full lanes |
| The kernel's copies and TCP | 1.5 | 1.2 | Reached, without splice |
| Copies inside and around `crypto/tls` | 0.6 | 0.25 | Two of the four on each hop are its own |
| CRC-64 three times, CRC-32C four times, parity twice | 0.8 | 0.05 | 0.45 on cached bytes |
| Wake-ups, the Go scheduler and its monitor thread | 2.2 | 0.7 | |
| Creating, linking and syncing a part's files | 0.8 | | |

So the work for each byte alone is 5.2 s for a PUT and 2.2 s for a GET, against goals of 5.5 and 1.6 for everything. A signed payload adds 0.7 s of SHA-256.
I had guessed that copies were a third of the cost. They were 14%, with clearing and page faults about 20%.

## What each change gains

Single runs on the quiet machine unless noted. Its runs differ by up to 5%.

| Change | Effect |
| --- | --- |
| Chunks travel by reference, in pooled buffers that arrive aligned for the direct write. The wire format is unchanged | Three runs, without the changes below: `cp` up 11.5 to 10.5, down 4.6 to 3.8 |
| MD5 of eight streams in vector lanes | The gateways' 4.7 to 3.9 |
| CRC-32C by folding | On uncached bytes 8 to 16 GB/s, and 3.4 to 11 on a loaded Zen 4. On cached bytes 21 to 24 |
| A stream's first read bypasses the page cache | The stores' 1.9 to 1.6 in two runs, and 2.1 to 1.7 in a third. In untouched memory a GET had run at 300 MB/s |
| One write for 16 TLS records of a download | HTTPS adds 0.4 to the gateways' GET instead of 0.6 |

**MD5.** One lane runs at 450 to 490 MB/s, and `crypto/md5` at 700. So two uploads that MD5 alone limits each slow down by a third, and one stream stays with `crypto/md5`.
The first kernel needed AVX-512, which the measuring machine turned out to lack; AVX2 is now the fallback. A chunk waits until eight streams have one, or its own stream has the next.
That fills about three lanes, because sockets deliver in bursts. Waiting longer would let a stalled client slow the others. minio/md5-simd was not tried again: it had cost a third of `crypto/md5` with 16 streams.

**The page cache.** An object that is downloaded repeatedly is now read from the disk twice, and one that a job has cached once more.

## What did not help

Each was a temporary switch of a few lines.

| Option | Result |
| --- | --- |
| Buffers in huge pages | Within the noise in three runs |
| Socket writes of 64 KiB or 1 MiB instead of 256 KiB | Within the noise, or slightly worse |
| Four or eight direct writes at a time; 16 concurrent verifications | `cp` unchanged; `bench transfer` 596 and 618 MB/s against 566 |
| No parity, though its file is still created | Within the noise. Its XOR is 1% of the profile |
| Touching each cache line before `hash/crc32` | Erratic on uncached bytes, and a third slower on cached ones |

## What is left

- **The completion of a multipart upload limits its rate.** Each node reads all parts from the disk again, after the last one has arrived. Without that, `bench transfer` reached 810 MB/s against 566, and `cp` 754 against 553.
  It stays, because it is what finds a part that was damaged before the version is confirmed. Verifying each part behind its commit, and again only if the upload is old, would overlap it, and miss damage in between.
- **Wake-ups.** By the code, each chunk wakes several threads of a store, and each blocking disk call keeps the runtime's monitor polling. Asynchronous disk I/O through the poller is the next thing to try.
  In a later `perf` profile of `cp` on six cores, that thread was 13% of the stores' CPU for an upload and 7% for a download, and the completion's second read 18%.
- **Idle metadata nodes** are 15% of both figures. Seven of them use 0.84 cores for 1,200 messages and 10,300 context switches a second: 36% is the runtime's monitor thread, 31% its scheduler and poller, and 5% the reading of `/proc/stat`.
  Fewer heartbeats would slow the detection of failures, and the thread [cannot be slowed](runtime-wakeups.md) without a privilege.
- **Files.** An object of 6.7 MB costs the stores 2 s more for each GB than one large object: four files and their syncs for each copy. About a third of that is ext4 without a journal skipping recently deleted inodes.
- **AES.** `crypto/tls` does not use VAES, and takes no other cipher implementation. Kernel TLS would also save its copies, but these kernels lack it. Neither was measured.
