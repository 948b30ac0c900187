# The main job on 300 storage nodes

300 one-core storage nodes; in each data site four metadata hosts, four gateways and a scheduler; two witnesses; all with four cores.
Four clients each send 3,750 writes a second to their own site. One of them also runs the job, and its p99 covers exactly the job's
duration. Every output and every confirmed write was read back. The aim was 2.7 s with a write p99 of 80 ms.

We drew four sets of VMs. They share hosts, and the hypervisor took 1 to 48% of a metadata host's busy time. That noise was as large as
most effects below, so only figures from one set can be compared.

| Set, commit | What had changed | Job, s, in order | Write p99 in the job, ms | Without a job |
| --- | --- | --- | --- | --- |
| 1, 93f9a9b | Bulk commit, persistent processes | 3.46 (no writes), 2.32, 2.30, 2.23 | 124 to 273 | 80 to 91; one client 949 |
| 2, 42bfef2 | Batched copies, compaction slots, credits | 4.86, 4.37, 2.73, 3.21 | 79 to 111 | 70 to 72 |
| | The same, credits off | 2.86, 2.25, 2.47 | 122 to 198 | |
| 3, de6a65d | A cheaper listing, served before commits | 2.96, 1.70, 1.79, 1.20 | 103 to 134 | 73 to 89 |
| | `--max-queue-delay 8ms` | 16.0, 16.3, 16.0 | 112 to 194 | 93 to 166 |
| | The default again, as the noise grew | 14.2, 13.9, 15.1, 15.1 | 96 to 121 | 59 to 84 |
| 3, 6b6f5c7 | The limit follows the background delay; just after a cold restart | 3.0, 5.1, 1.8 | 134 to 204 | |
| 4, b0df3d0 | Alternating with version 1 | 9.8, 2.1, 1.7 | 253, 209, 145 | 73 to 124; one client 2,327 |
| | Version 1 in those turns | 9.3, 25.6, 6.7 | 3,103, 18,940, 1,724 | 115 to 137 |
| | Version 1 stopped | 1.78, 1.82, 2.45 | 136, 127, 138 | 149 to 243 |

In the alternation, version 1's 25.6 s overran its slot. The job's client was then late in the last three runs, and had less than the full write load beside it.
The same happened in set 3 after its first 14 s run, and in the runs at 6b6f5c7.

## What we learned

- **The time is solved, and the p99 is not.** With batches, storage nodes are saturated for about one second of a job. The p99 was never below 79 ms in a job,
  and on two of the four sets it was above 80 ms without one.
- **Throttling buys latency only if the job causes it.** On set 2 credits took the p99 from about 125 to 90 ms. On set 3 they made the job eight times slower
  and the p99 no better, because the delay came from the hypervisor. A controller that only sees delay cannot tell; see [admission.md](admission.md).
  The 9.8 s on set 4 may be the same effect. We did not record the counters of that run.
- **"Time to 1% done" was the end of the listing.** A status request waits for the input count. We first read a rise from 0.55 to 1.0 s as slow sandboxes.
  16 nodes with the same load for each finished in 0.6 s, which pointed at the input count, and then at the decoding of the listing.
- **The first job of a new cluster is the slowest,** on every set. Candidates are the first packets to silent peers, which this network delays, and programs that
  are not yet in the page cache. We did not separate them.
- **A machine costs twice its process.** A write cost a storage process 1.5 ms and its machine 3.9 ms: the tunnel, the loop device and wake-ups. Counting
  packets and syncs predicted the gains better than profiles of the Go code did.

| CPU for one write, machine / process, ms | Storage | Metadata | Gateway | Syncs on storage nodes | Log entries |
| --- | --- | --- | --- | --- | --- |
| Set 1 | 3.87 / 1.53 | 1.32 / 0.76 | 1.22 / 0.58 | 1.67 | 0.84 |
| Set 2 | 1.33 / 0.45 | 1.10 / 0.68 | 1.04 / 0.58 | 0.18 | 0.64 |
| Set 3 | 1.22 / 0.42 | 1.02 / 0.62 | 0.89 / 0.45 | 0.15 | 0.61 |
| Set 4, with version 1's idle storage nodes on the machines | 1.83 / 0.31 | 1.09 / 0.58 | 0.94 / 0.47 | | 0.55 |

With 8 gateways and 16 shards, a 4 ms tick holds half a write for each pair of them, so the entries hardly batch. A longer tick costs latency
that the p99 does not have. Fewer shards, or one entry for all of a host's shards, would be the next things to try.

## Other runs

- A million inputs on set 3 took 21.2 s, with a write p99 of 91 to 100 ms. The listing ended only after 8.9 s, because it was throttled.
- After every process of set 3 had been killed and started, the first 8 s of writes had a p50 of 0.9 s, and 11% were not sent. A second load,
  about 25 s later, had a p50 of 50 to 65 ms. The cause is unknown; 300 nodes reconcile their disks then, and all connections are new.

## Mistakes in the method

- A client that wrote to both sites' gateways added 20 ms to half of its writes.
- A restart script did not wait for the data directory's lock, and one series ran against stopped metadata nodes.
- Clients start at agreed times, with no barrier. One slow run therefore spoils the following ones.

## After the clients got a barrier

`bench --group` starts the clients together and merges their histograms, so from here each p99 covers all four clients for the job's duration.

| Set, commit | What had changed | Job, s, in order | Write p99 in the job, ms | Without a job |
| --- | --- | --- | --- | --- |
| 5, d522f36 | Nothing | 2.97 (the first job), 3.59, 4.73 | 156, 126, 132 | 74 |
| | Credits off | 1.81, 1.60, 1.79 | 191, 213, 191 | |
| 6, a9c74c3 | [Credits by spare CPU](admission.md), compressed batches of 128, [the host's cycle](host-cycle.md), [filters](runner-filters.md) | 2.01, 2.12, 1.59, 2.09 | 87, 92, 94, 103 | 63 |
| | A million inputs; on three cores; there with a floor of 12% | 8.6; 14.9; 11.5 | 82; 207; 114 | |
| 6, 088af8f, new disks | A [slow host](slow-hosts.md) must stay slow for 20 s; review fixes | 1.69, 1.67, 1.58 | 69, 77, 79 | 61 |
| | A million inputs; twice on three cores | 6.1; 11.1, 8.5 | 76; 92, 76 | |
| | Alternating with version 1 | 2.43, 2.21, 2.57 | 113, 113, 160 | |
| | Version 1 in those turns | 7.8, 6.5, 8.8 | 3,764, 953, 5,780 | |
| | Version 1 stopped | 1.86, 1.47, 1.65 | 82, 73, 70 | 82 |

- **The first job was never special.** On set 5 it was the fastest of the three. Each slow job there had waited for credit, 0.3 to 0.6 ms for each task.
- **The job was bound by its commits, not its tasks.** Sampling `/proc/stat` on all storage nodes each quarter second gave a busy share of 17, 62, 64, 10, 53, 7 and 5%: half a second of work, in two bursts.
  We had been reading averages over the whole job.
- **The p99 came from bursts, not from load.** In a job 16% of the staged writes took over 80 ms, and 0.2% of the copies, although the job added only 27 µs a task to the metadata processes. Their machines' packet rate more than doubled.
  That led to smaller, compressed batches.
- **We cannot say why 088af8f beat a9c74c3.** The one change aimed at this kept hosts from handing over their leaders in a job, which a9c74c3 did in its three-core run, but not in its four main jobs. Two metadata hosts lost 10 to 17% of their time to the hypervisor
  in that run, and we did not sample them later. Noise is the likelier cause, so the aim of 80 ms holds on a quiet set and has no margin.
- Alternating on the same machines costs the new version 0.7 s and 40 ms or more. The other cluster is idle but running, and probably still compacting.
- A run with `--costs` had a p99 of 150 ms, with almost no slow copy or staged write, and the next run without it 63. A gateway fetches the counters of all 320 nodes at its start and end. Do not take a p99 from such a run.
- After 400 users' long tasks, every other second had a p99 of 155 to 274 ms for half a minute. A storage node was removed in that time, but the spikes began before, and a second removal had none. Expiring sandboxes on one-core nodes are a guess.

Two more mistakes: we gave set 5 back before reading the reply of the fetch, which had skipped the profiles as too large; and the new client, rehearsed against version 1 by IP address, was refused by host name.

Both aims held on set 6. The machine time that remained would not have started 1,000 machines and run a series on them, so that run is still to come.
