# The five commands

The main job is timed with five commands, because its first headline held only for one that the runner computes without a process.

## The first figures of version 4

`mobula bench job --command NAME` on `dev up` with 32 cores, beside 1,500 writes a second; three runs, alternating with version 3.

| Command | Inputs | Seconds | Write p99, ms | Version 3: seconds; p99 |
| --- | --- | --- | --- | --- |
| `filter` | 200,000 | 1.84, 2.27, 2.17 | 232, 233, 492 | 5.11, 3.54, 4.22; 93 to 133 |
| `python` | 200,000 | 10.5, 13.2, 12.1 | 148, 52, 49 | |
| `bash` | 15,000 | 6.5, 6.4, 7.1 | 48, 47, 54 | 14.7, 14.2, 15.4; 76 to 82 |
| `files` | 30,000 | 1.11, 1.16, 1.33 | 79, 79, 97 | 21.2, 21.7, 20.8 |
| `scan` | 320 | 1.80, 1.52, 1.57 | 653, 222, 233 | 4.69, 4.31, 4.57; 582 to 969 |
| `scan-awk` | 320 | 3.44, 3.47, 3.44 | 52, 53, 49 | 5.78, 6.23, 6.58; 63 to 67 |

[writes-beside-jobs.md](writes-beside-jobs.md) explains those p99s. On another such guest, that build gave `filter` 1.89 and 2.72 s with a p99 of 64 and 92 ms, and `scan` 1.41 s with 227.
