# File transfers

## Design

`cp` has to move 100,000 small files or one 40 GB file in constant memory, verify both, and resume.

- **Uploads read each part twice,** for its CRC-64 and for the request, instead of buffering it. The gateway rejects
  bytes that changed in between. Only stdin needs buffers.
- **A resumed upload finds its ID in a local record.** Adopting any open upload of the key needs no local state, but
  two concurrent copies would replace each other's parts (reasoned, not tried).
- **A resumed download needs no record.** Parts run in a sliding window of 12, so the partial file's size proves which
  are complete. The kept parts are read back for the whole-object checksum; a mismatch restarts the download.

## Measurements

Local cluster, 20 ms between sites, 32 cores and one ext4 disk shared with unrelated builds and benchmarks (load
average 70 to 310). Wall times are therefore rough. Single runs, except in the second table.

| Command | Wall time | Peak RSS |
| --- | --- | --- |
| Upload of 30,000 files of 4 KiB | 3.9 s | 95 MB |
| Their download to tmpfs | 3.7 s | 93 MB |
| `rm -r` of them | 1.9 s | 33 MB |
| Upload of 1 GiB from a file / from a pipe | 2.0 s / 3.1 s | 39 MB / 238 MB |
| Download of 1 GiB | 0.8 to 4.4 s | 36 MB |

Downloading the small files to ext4 took 11 s and 32 s of system time. The guess was that 512 threads spin on one
directory's lock, because a listing is sorted. A first download of 1 GiB also showed 7.5 s of system time, and the
guess was the same for the file's lock. Both got a mutex; three alternating runs:

| | Without: wall / system seconds | With |
| --- | --- | --- |
| Mutex around create and rename | 10.7 / 30, 16.5 / 50, 10.4 / 52 | 9.2 / 20, 13.6 / 24, 10.6 / 19 |
| Mutex around `pwrite` | 1.2 / 0.9, 0.9 / 1.1, 0.8 / 1.7 | 1.0 / 1.1, 1.0 / 1.1, 1.1 / 1.0 |

The first mutex halves the system time and stays. The second guess was wrong: the 7.5 s did not recur, and that mutex
was dropped. The remaining gap to tmpfs is in the file system, probably the fsync of each file, which stays because
a power failure must not leave a short file under its final name.
