# The first run on 1,000 machines

974 one-core storage nodes, 14 metadata hosts, 6 gateways, 2 schedulers and 4 clients (all with eight cores), 16 shards,
20 ms between sites, at commit 19578a7. The machines are VMs whose traffic passes through a single-threaded tunnel, which
saturates at roughly 25,000 packets a second while most cores are idle.

## What worked

| | Result |
| --- | --- |
| 996 nodes join | within seconds of the last start |
| Storing 200,000 inputs; a million of 4 KB | 18 s; 33 s |
| The write mix alone at 15,000/s | p50 36 to 46 ms, p99 80 to 241 ms by client, no error |
| The 200,000-input job alone | between 2.8 and 3.4 s by polling; 4.8 s just after the metadata hosts restarted |
| 8,000 tasks of 25 s from 400 users, while the million inputs were being stored | 7,990 at once; the other ten waited for a slot |

## What failed

**The job beside 15,000 writes a second.** The job took 13.1, 7.4, 6.2 and 5.7 s, and the writes' p99 was 2 to 11 s. With retries
off, a quarter of the writes got 503 SlowDown. Every output and every confirmed write was right in the three runs that were verified.

**A million-input job** overloaded the metadata hosts until ten or more shards had no leader, and they stayed overloaded.
The scheduler peaked at 537 MiB. After every process had been killed and restarted, the job ended with 1,000,000
succeeded inputs. Its outputs were not read back.

## Finding the cause

The writes alone used 62 to 72% of a metadata host's tunnel thread, and the job alone 54 to 67%. Goroutine profiles of a gateway
during the job showed 500 to 700 requests waiting for a shard, about 60 at most for a storage node, and a hundred hedging.

The first guess was pacing. It started only above 60% CPU, and these hosts were half idle. Starting it at 5,000 socket writes a second
too changed little (the last two of the four runs above).

The rest is from reading the code and was not confirmed by a measurement:

- A node flushed its commits whenever its task queue was empty. With six nodes the queue is never empty. With 974, one scheduler feeds
  each a few tasks at a time, so the 200 ms batch rarely formed, and each result was its own request, log entry and reply.
- A slow shard request was hedged to the next replica after 300 ms, and so on through all five, and a refusal was retried after 10 to 250 ms.
  974 clients doing that multiply an overload several times, and open new TLS connections to the other site and the witness
  while they do. The witness hosts, which serve no client otherwise, were among the first to stop answering.

Neither the run on 100 real nodes nor the one with 1,000 local processes showed this. The first was bound by the tasks' CPU, and
the second has no packet limit.

## Changed, and not yet measured at this size

- A node's commit batches are at least 0.75 ms times the storage node count apart (730 ms here, 4.5 ms on six nodes). That bounds the
  cluster's commit requests at about 21,000 a second on 16 shards. It costs a large job up to one interval at its end.
- A storage-only node multiplies its hedge and retry delays by one for each 100 storage nodes, up to ten, and waits after a refusal.

The new binary did not reach the machines: the overload also stalled the file transfer, and the time ran out. The lesson for
the next run is to stop the nodes before an upgrade. Also not run: kills during the job, repair of a lost node, and a site cut.

If spacing is not enough, the next design to try is to send results to a few relays that commit them in large batches.
A shard would then see tens of writers instead of a thousand, and the relays could yield to users' writes.
