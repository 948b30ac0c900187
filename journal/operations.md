# Operations: metrics, certificates, restarts and real clients

## Metrics stay off the hot paths

A counter in each component would put atomics into the Raft loop and the blob appender. Almost every value that an
operator needs was already in a status struct, so one collector reads those at each scrape. Two things need measuring in line:

- Requests. One wrapper around both HTTP handlers assigns the ID, counts, times and logs. `BenchmarkWrap` gave 0.97 to 1.07 µs
  and 2 allocations a request, on a 32-vCPU guest that was busy with other work. At 15,000 requests a second that is 1.5% of one
  core over all gateways. Caching the label lookups was not tried.
- Syncs. A `vfs.FS` wrapper in the node's wiring times them, so neither store knows of it.

The first version set the request ID header in the wrapper. `net/http` then also sent it in the `100 Continue` of an empty
PUT, which the wire-format test caught; the handlers now set it.

Replica lag is not a metric: a follower does not know how far the leader is. The alert compares a replica with its group's
maximum two minutes earlier, because two nodes are never scraped at one instant (reasoned; the rule has not been run against a lagging replica).

The console's plots cannot use the Prometheus counters of the gateway that serves the page: behind a load balancer each
poll reaches another one. Each gateway keeps ten minutes of latency buckets, and the one that is asked sums them by age.

## Renewal keeps the keys

A new key means two files that must change together on 1,200 machines, and a new CA key needs a period with two trusted CAs.
With the same keys and subjects, each certificate is one file, and every mix of old and new files verifies. The price is that renewal
does not answer a leaked key. Nodes reread the files at a handshake, at most once a second, instead of on a signal, so nobody has to send one.

The gateways' certificate comes from the nodes' CA, and gateways face users. It has no client usage and cannot carry the nodes' name,
so its key does not admit anyone to the cluster.

## Rolling restart

The test restarts all 17 nodes under reads, writes of 4 KiB and 3 MiB, and jobs. Its clients never retry, and follow only the readiness probe.
It passed at the first run. In two runs the longest request during any restart took 237 and 376 ms, with a 20 ms round trip on a busy machine. Two things were added for it:

- `http.Server.Shutdown` closes idle connections, which races with a client's next request (reasoned). So a stopping gateway
  first fails its readiness probe and sends `Connection: close`, for `--drain-delay`.
- Readiness on every node, which includes Raft recovery. A restarted replica neither votes nor answers at first, so "the process is up" is too early to stop the next.

The short requests of that test hide one case: a long upload survives the loss of one of its two nodes, and a rolling restart reaches both. A leaving
storage node now waits for its streams, for at most `--drain-timeout`; without that wait, the test with one storage node a site gets a 503. An upload that outlasts both waits still fails, and its client must resend it.

The third run of the restart test failed one 3 MiB PUT. It had lost one west node, and its replacement copy went to the second just as that one
stopped. The first was back by then, but a write excluded a failed node for good, so it waited 3 s and answered 503. When placement runs out of nodes,
the write now clears its exclusions and retries, for the same 3 s. A test with one storage node a site, restarted in the middle of a PUT, covers it.

## Real clients

- boto3 and the AWS CLI presign with Signature Version 2 in `us-east-1`. That version signs neither the host nor most of the query, so
  accepting it as specified would let a URL's holder change the bucket through `Host`, or a listing's prefix. Such URLs are
  therefore always path-style, and any unsigned parameter is refused.
- samtools failed to write over TLS with "Resource temporarily unavailable". The S3 writer of htslib 1.16 ignores `CURL_CA_BUNDLE`; with the CA in the system's trust store it works.
- Without a majority, `s5cmd sync --delete` printed the 503, deleted the local file and exited 0. A wrong guess was that `--exit-on-error`
  prevents it: the exit status changed and the file was still deleted. The gateway's answer is right, so the manual warns of it.
