# The baseline

The tag `baseline` is commit `45cfb8fa6c9d1ecde670c45562c4d6034e6d6f51`: the first version in which the main
job ran from start to finish. It stores both copies and then commits the record, and reads with ReadIndex.
It has no garbage collection and no repair. Later versions are measured against it.

The figures below come from that commit or from ones a few minutes older with the same write, read and task
paths. Every pair of sites is 20 ms apart, and every answer was verified.

| Workload | Layout | Result |
| --- | --- | --- |
| Small-input job, 10,000 inputs, beside 1,500 writes/s | Local, 32 quiet cores | 3.8 to 4.1 s; `xargs -P32` 7.7 to 8.1 s; write p50 67 ms, p99 90 ms |
| The same in three runs while the host stole CPU | Local | 5.1 to 9.2 s; `xargs` 7.5 to 12.0 s |
| Small-input job, 200,000 inputs, beside 1,500 writes/s | Local, at a load average of 250 from other work | 209 s. This shows only that it finishes: tasks yield to all other work. |
| The same | Local, 32 quiet cores | 57.1 s; write p50 66 ms, p99 81 ms |
| Small-input job, 200,000 inputs | 100 one-core storage nodes | 14.7 s alone; 25.6 s beside 15,000 writes/s, whose p50 was 78 ms and p99 135 ms |
| 4 KB PUT at 1,000/s | Small | p50 61 to 71 ms, p99 88 to 93 ms |
| 4 KB PUT at 5,000/s | Small | p50 78 ms, p99 114 to 121 ms |
| 4 KB PUT at 10,000/s | Small | p50 106 ms, p99 214 ms |
| 4 KB PUT at 15,000/s | Small | p50 131 to 147 ms, p99 367 to 573 ms; servers 85% busy |
| 4 KB GET at 1,000/s | Local, loaded machine | p50 43 ms |
| 2 GiB with the AWS CLI, east to west | Local on tmpfs, loaded machine | 7.0 s up, 7.9 s down; largest process 175 MB |

## What the first profiles said

At 15,000 PUT/s on a four-core server, Mobula used 1.6 cores and the virtual network's tunnel processes
one more. Within Mobula, Raft apply took 27% (nearly all of it in Pebble's memtable skip list), HTTP 21%,
Pebble flushes and compactions 10%, RPC writes 9% and segment appends 8%. The guess beforehand was that HTTP
and TLS would lead. They do not: every record is applied five times, and each packet costs more than a hash.
