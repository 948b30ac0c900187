# Named files: fewer waits, and records behind the link

**Problem.** 200,000 tasks with one file of 4 KB each took 3.4 s on 476 storage nodes, and the aim is 1 s. [The last round](result-cost.md) had blamed the metadata hosts' CPU time and its charge.
With neither limit, and commits of 55 ms, the simulated job still took 1.7 s: its rounds waited for each other.
