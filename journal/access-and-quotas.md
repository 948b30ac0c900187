# Grants, revocation and quotas

Only the lookup time below was measured. The rest was reasoned and then tested for correctness.

## Looking up a grant

400 users may hold thousands of grants on one bucket, and every request asks. A list for each bucket is linear in
that number. The map instead keeps, for each bucket and grantee, the sorted prefixes that no other covers; only the
predecessor of a key can then match. A request costs one table lookup and one binary search for the user and for each of
their groups, and an owner's costs one comparison. The worst case, a denial for a user in 5 groups with 10,000 grants on the
bucket, took 498 to 537 ns in three runs on a busy shared machine (`BenchmarkIsAllowedDenial`), without allocation.

A prefix must end in a slash. With S3's plain string prefixes a grant on `run1` leaks `run10/`, and a sidecar rule
`OLD=NEW` can leave the prefix. Suffixes contain no slash, so now it cannot. The cost is that one object cannot be
granted; a presigned URL does that.

## How old may a gateway's map be?

A gateway follows one control replica by long poll, which needs no quorum. So a recent answer proves nothing: the
replica may be cut off itself while shards still serve. A linearizable read for each request would add a round trip.
Each gateway instead makes one such read a second, and refuses requests when its last successful one *began* over 5 s ago.
The cost: an outage of the control group alone now stops all requests after 5 s. Status and forced site removal are exempt,
because they must work without a majority. The first version exempted all administrator routes, which would have let a revoked
administrator's `user add` wait out a partition and then commit.

Revocations commit with a majority. With the both-sites rule, a leaked key could not be revoked during a site outage.

## Rights of a running job

A job may name 200,000 keys, so the plan cannot list them, and a scan of the inputs (the first check of a retry) is too slow to
repeat at each change of the map. Recording the grant that admitted them would fail a job when a wide grant is replaced by a narrower one
that still covers it. The plan records, for each grant used, the longest common prefix of the keys read under it. The scheduler,
`job retry` and a shell's reads check those few prefixes. This can refuse too much, if one grant is split into several narrower ones, but never too little.

## Storage quota

A user's objects are spread over all shards. Enforcing at apply would need a slice of the quota in each shard, and a 40 GB
object might fit the quota but no slice. Gateways instead poll the shards' counters each second while any quota exists, and add their own
writes. Admission is from memory; a refusal first reads the counters again, which is what makes a delete count at once.
Storage nodes do not poll, since 1,200 of them would ask every shard each second. The scheduler sends the remaining bytes with its requests.

### Intermediate outputs

Ended jobs keep hidden outputs for 7 days, for `--reuse` and `job retry`. They lay in one bucket of no owner, so no usage showed them, and a user at the quota could keep any amount.

| Option, all reasoned | Outcome |
| --- | --- |
| Sum the sizes in each job's record | Usage would read every job, and be wrong after a sweep. |
| A hidden bucket for each user | Built. The shards count by bucket already. Its ID is the user's with the top bit set, so the map needs no row. |
| Charge them like objects | A shuffle would need its size in free quota, and an old job would block uploads until the user found it. |
| Evict them, oldest job first, beyond the unused quota | Built. They are a cache: a missing output's task runs again. A running job's stay unlimited. |

## Task quota

Jobs are spread over schedulers, so a cluster-wide count would need coordination for each task. Hashing a limited user's jobs by user
instead of by job makes it a counter in one process. Moving running jobs to that scheduler could repeat their running tasks, so jobs
that are already elsewhere stay, and the schedulers divide the quota from their periodic scan. Freed attempts go to the least loaded holder,
because refilling the node that reported last would queue the whole quota there.
