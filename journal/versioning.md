# Versioning

**Problem.** Keep every overwritten or deleted version, without slowing unversioned buckets, plain listings or the
one-round-trip PUT, and without breaking job pins. The alternatives below were reasoned about and not built.

## Where versions live

One table sorted by key and version would make every listing and pin scan step over old versions and delete markers.
So the object table still holds only current versions that have bytes, and everything else is in a history table.
`BenchmarkListingBesideHotKey` lists 1,000 keys in one shard: 2.3 and 2.5 ms with one version each, and 1.9 and 2.1 ms
when one key has a million. A first run, under heavier load on the same shared machine, gave 7.7 and 1.9 ms.

`BenchmarkApplyPut` (unversioned, 16 per command, three alternating runs) took 17.1, 15.2 and 16.2 µs before and 17.3,
15.5 and 18.7 µs after, which the machine's noise does not separate. Allocations stayed at 18; they grew by 49 bytes,
mostly the new fields of the record. The cost of a versioned write was not measured.

A promotion moves a row backwards, from history to the object table, so a paged scan for repair or fsck could miss it in
either table order. The scan therefore visits a version at its row in the version index, which never moves.

## Version IDs

If the shard chose the ID, it could be the sort position and need no index, but the writer would need a reply after the
write executes, which rules out staged writes. The ID is the write ID instead, which the gateway knows beforehand.
Staged writes of one key already execute one by one in log order, so each becomes a version, and they needed no change.

The price is an index row for each version, and an ID that gives no position once its version is gone. Restarting a
listing at the key's newest version would repeat entries, and a script that keeps the first N would then delete them.
So `NextVersionIdMarker` carries the ordinal as well.

## Changing the state

The state travels in the bucket reference, and a change increments the generation and fences the previous one. Between
the two steps, gateways disagree. An unversioned write that meets a shard with versions therefore acts as a suspended
one, and cannot destroy a version whose ID was already returned. Lifecycle changes use the same fence.
A change that failed between the steps used to be reported although it was not in force. A read of the configuration now checks
the fence in every shard, and sets it if one lacks it. Always setting it would have made that read need both sites.

## Pins

A retained version used to record the one interval in which it was current. With promotion it can have several, for
different pins. Each pin's list now records the pin index for which its entry holds, a promoted version gets a new index,
and the retained row only points at the version until that is permanently deleted.

The seeded simulation has 20 more seeds that mix all three states with staged writes, holds and repairs. It passed at its
first run, so four defects were injected to see that it can fail:

| Defect | Failing seeds of 20 |
| --- | --- |
| An unversioned write ignores existing versions | 20 |
| A permanent delete ignores pins | 16 |
| A promoted version keeps its index | 6 |
| A second retention overwrites the pin count | 1 |

## Clocks

Trusting the writer's clock lets one slow node date a version a year back. Keeping the maximum of all commands' clocks
lets one fast node stop expiry for a year, and writes a row for each command. The leader instead polls the replicas and
discards the one extreme reading in the unsafe direction.

## ceph/s3-tests

The first run of `test_s3.py` and `test_headers.py` passed 292 of 886. Keeping the parts' checksums, `If-None-Match` with an
ETag, 412 for a conditional delete of a delete marker, repeated creation in `us-east-1`, and running one test apart from the
others brought that to 312. The parts' checksums are capped at 4 KiB, because they are in the record that every read decodes.

Five tests need a lifecycle day of 10 s. In a temporary build with that day and a pass each second, three passed.
One allows 20 s, which rounding up to the next day can use entirely; it passed with 24 s. The last saw its marker expire,
and then failed on the missing `x-amz-delete-marker: false`. That build is the only test of the background schedule.

Later, that header, 400 for a part number beyond the last, and a plain `Prefix` in ListObjects fixed five tests, and dropping `-N` from GetObjectAttributes, for minio-go, broke three: 314 pass.
With a day of 5 s all five lifecycle tests pass. boto3 does not decode the prefix of ListObjects and other clients do, so it is encoded only if it has `%`, `+` or a character that XML lacks.
