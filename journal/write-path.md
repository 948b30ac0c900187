# The object write path

## One blob for every object

A multipart object could be a list of part blobs in its record. That makes Complete trivial, and
everything else harder: a 40 GB object has 5,000 parts, so repair, garbage collection, pins and `stat` would
each handle a list, and a task needs one seekable file. Instead, Complete asks the nodes to compose a new
blob from hard links. It also settles a known class of data loss: a re-sent part or a late Abort frees
part blobs, and the object no longer shares any. CopyObject is the same operation with one source.

## A node fails during a stream

The gateway cannot rewind the client's body. Options: fail the request (but some clients never retry a
part), spool the body on the gateway (but gateways keep no state, and memory must be constant), or go on
with the surviving copy and replicate from it before the commit. The last was chosen. Only the loss of
both nodes during one stream fails the request.

## Hedging small copies

A copy is hedged after three times the moving average of the store latency, and at least 100 ms. A fixed
delay would double the traffic exactly when the cluster is overloaded. All copies of one write share the
write's ID, so the loser of a hedge is an ordinary orphan: deleting it early only saves space.

## Deleting a bucket without an unfence step

Fence, check for emptiness and unfence on failure leaves a bucket unwritable if the gateway dies in
between. With generations there is no unfence: a cancelled deletion increments the generation, and whoever
meets a fence finishes the deletion. A fenced generation cannot gain an object, so all of them agree.

## A resent write that lands late

With a server paused for 6 s at 15,000 writes a second, the benchmark reported a key that did not hold its last confirmed write.
The first guess was that the resumed gateway served requests that had waited in its sockets. A guard that dropped writes from closed
connections was written, but its test passed without it, so it was not kept. What remains is a request that the gateway had already
proposed: the client resends it elsewhere, overwrites the key, and the first attempt applies after the resume. The benchmark now records resent
writes, and a rerun showed one such key and no other difference. [resent-writes.md](resent-writes.md) has the cure.

## The budget on six servers

Six four-core servers have 1.6 ms of CPU for each of 15,000 writes a second. Queues stay short below about 60% of that, or 0.95 ms. A 4 KB PUT
and 0.9 deletions took 1.02 to 1.13 ms of those machines and 0.63 to 0.72 ms of the process, and the hypervisor took another 7 to 10%. The latency was 51 to 65 ms at p50 and
about 200 ms at p99, against targets of 35 and 80. An idle PUT takes 35 to 38 ms on those machines, so that p50 is out of reach there at any load.

The measured column is the profile of four servers, scaled to 0.70 ms. The limit is an estimate of the unavoidable calls and passes over the bytes.

| For one PUT and its deletion | Limit, µs | Measured, µs |
| --- | --- | --- |
| The client's socket: one read and one write; `net/http` makes four reads | 20 | 27 |
| Parsing the request and formatting the reply | 5 | 30 |
| Signature, MD5 and CRC | 12 | 23 |
| The check that the client is still connected | 2 | 6 |
| Staging, batching and waiting for the outcomes | 8 | 40 |
| Admission, deadlines, metrics, the audit log and the rest of the handler | 5 | 50 |
| DeleteObjects in the gateway, with a goroutine for each key | 3 | 12 |
| Two copies: `pwrite` into new pages | 10 | 29 |
| Their syncs, checksums and index | 8 | 10 |
| Sockets and TLS between nodes, all roles | 25 | 60 |
| [Metadata](metadata-write-cost.md): apply, the Raft loop and log, and the scan for garbage | | 300 |

A write has 0.81 socket writes between nodes, 0.13 syncs and 5.6 context switches in all. So the gateway is at about 3.5 times its limit, but no item in it exceeds 2% of a
machine, and removing all of its excess would free 12%. That needs an HTTP server of our own, which was not built. These were tried on the servers, 12 s each:

| Variant | CPU of the process, ms | p50 / p99, ms |
| --- | --- | --- |
| Unchanged, first and last | 0.63, 0.68 | 51 / 200, 63 / 209 |
| Transparent huge pages for all memory | 0.64 | 57 / 138 |
| Four Go processors instead of six | 0.63 | 62 / 147 |
| Reno instead of BBR | 0.64 | 58 / 142 |
| `GOGC=800` | 0.83 | 102 / 5,157 |

Only the last differs by more than the two unchanged runs do. The guess had been that fewer collections would help; the first touch of a page is
probably what costs on these guests. One sync for the log and the copies together was not built: all `fdatasync` calls are 1.9% of the process.

## A stall of 200 ms in the main job

In about half of the main job's runs on one machine, the longest write took 210 to 270 ms while p99.9 was 46 ms. The guess was a 250 ms timer or a lost message. With the
slow writes logged, two of six runs had one above 120 ms, both while the host was taking CPU away. In the clearer one, ten writes of one shard, from both gateways
of one site, ended in the same millisecond after up to 192 ms. Their copies had taken 22 to 33 ms, TCP had no timeout, and the other site's writes to that shard were unaffected.
So the shard committed, and one replica answered late. Its applier is the suspect. The cause was not found.
