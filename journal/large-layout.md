# Version 4 on 476 storage nodes

## Questions for the first run

One machine cannot answer these: its 32 cores are the limit of every job, and the simulation has no CPU time, packets or concurrent writes.
The smallest layout that answers them is the one of version 3's figures: 476 one-core storage nodes, and 24 four-core servers and clients.

1. The three questions of [job-critical-path.md](job-critical-path.md#questions-for-real-machines): does `filter` reach 1 s beside 15,000 writes a second, at what cost to their p99, and which role is the limit? Version 3 alternates on the same machines.
2. Do the other four commands and a million inputs scale with the cores?
3. What does an image of over 1 GB cost when it has to reach every node?
4. How fast is `job cat` when each node holds few of the outputs?
5. How long do a job and the writes take when a metadata host, the scheduler and ten storage nodes die, and after all storage nodes restart?
