# The Go runtime's monitor thread

## Problem

After batching, a storage node still made 25 context switches for each message. `perf` showed 24% of its CPU in `runtime.sysmon`, and 13% of a gateway's.
That thread sleeps while the process is idle. Any system call through the runtime wakes it, and it then polls every 20 µs. Nodes go from idle to busy hundreds of times
a second, so it never backs off. Go's own profiler does not show it.

## Options

Storage nodes side by side, each alone on one core with 60 batches a second; one run:

| Variant | Idle: CPU ms/s; switches/s | Loaded |
| --- | --- | --- |
| Unchanged (two Go processors) | 7.4; 203 | 60.5; 1,512 |
| `GOMAXPROCS=1` | 6.4; 159 | 53.9; 1,092 |
| A timer slack of 2 ms on the monitor thread | 5.8; 117 | 50.9; 911 |
| Both | 4.0; 66 | 43.4; 591 |

Neither was kept. The slack needs `CAP_SYS_NICE`, which the packaged service lacks, and the threads that the monitor starts inherit it. With a whole cluster on four cores, 1 ms of
slack saved 10% on storage nodes and nothing elsewhere. One processor makes every fsync stop the node until the monitor notices. At the 9 batches a second of a real node, both together
would save under 0.5% of its core (extrapolated).

The third option is not to wake the thread: sockets are non-blocking, so their reads and writes can be raw system calls (`internal/rawtcp`).

| | Before | Raw calls |
| --- | --- | --- |
| Gateway on two cores, 2,500 PUT/s of 4 KB, three side-by-side runs: CPU for a PUT | 327, 362, 322 µs | 302, 309, 300 µs |
| Its context switches for a PUT | 4.1 to 4.3 | 2.9 to 3.0 |
| Storage node, idle, two of each | 6.5, 6.8 ms/s | 4.5, 4.6 ms/s |
| Storage node, loaded | 72, 76 ms/s | 68, 92 ms/s |
| A whole cluster on four cores, three runs | | No difference in any role |

## Chosen

Raw calls for nodes with neither the storage nor the metadata role. On the others each fsync wakes the thread anyway, and a monitor that had backed off to 10 ms would be slow to take
a processor from a blocked write. Metadata nodes followed once they synced only every 4 ms; see [host-cycle.md](host-cycle.md).

The rest of a gateway's profile is flat: socket writes 13%, reads 8%, allocation 6%, parsing HTTP 6%, the signature 3.5%, MD5 2.5%, and the check that the client is still connected 1.5%.
