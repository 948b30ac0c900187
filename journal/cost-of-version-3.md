# What the fixes of version 3 cost

Version 2 (c2aa477) and 22eb21e ran alternately on an otherwise idle 32-vCPU AMD EPYC guest, in the Local layout, with data on its disk. Every answer was verified, and no request failed.
Each run was `mobula bench job`, and then on a new cluster 200 sequential PUTs of 4 KB, the same keys again, `bench write --size 4096 --duration 6s` at two rates and `bench read --rate 1000 --duration 3s`.
Latencies are p50 / p99 in ms. "Taken" is the CPU time that the host withheld during the whole run.

| Version | Taken, s | Job, s | Writes beside it | New key | Overwrite | 1,000/s | 15,000/s | GET |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 3.67 | 40 / 66 | 22.4 / 25.0 | 22.3 / 23.3 | 23.3 / 25.2 | 34.8 / 46.1 | 1.2 / 2.5 |
| 3 | 30 | 3.63 | 40 / 94 | 22.8 / 24.0 | 45.0 / 46.1 | 23.9 / 48.1 | 38.4 / 87.0 | 1.6 / 2.7 |
| 2 | 133 | 4.39 | 52 / 86 | 22.9 / 24.9 | 22.9 / 24.0 | 23.7 / 26.4 | 35.2 / 46.6 | 1.7 / 2.9 |
| 3 | 44 | 3.30 | 41 / 95 | 22.9 / 24.7 | 45.2 / 46.5 | 23.7 / 47.8 | 38.0 / 86.1 | 1.6 / 2.8 |
| 2 | 9 | 3.01 | 39 / 62 | 22.8 / 27.7 | 22.5 / 23.3 | 23.4 / 25.3 | 34.8 / 48.4 | 1.6 / 2.6 |
| 3 | 6 | 3.23 | 38 / 90 | 22.4 / 23.9 | 44.3 / 45.7 | 23.7 / 47.7 | 37.6 / 84.5 | 1.6 / 2.6 |

The job and a new key are within version 2's spread. An overwrite takes twice as long ([K4](bugs/k4-unverified-write-replaced-confirmed.md)), and so does the p99 of the write mix.

One more run, of 8b7ced4 on another such guest (16 s taken), gave 3.43 s with writes of 41 / 95; 23.0 / 25.0; 45.1 / 46.4; 24.0 / 48.7; 36.7 / 82.8; and 1.6 / 2.6.
