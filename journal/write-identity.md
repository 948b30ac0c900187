# Write identity in the metadata shards

## Problem

A client resends and hedges a mutation whenever a replica is slow, so a shard sees duplicates in any
order. It must apply each once and return the first outcome. The orphan sweep needs the opposite proof:
that a stored copy can never be referenced. Both must fit in bounded space at 55,000 records a second.

## Options (reasoned; only the last was built)

| Option | Cost | Weakness |
| --- | --- | --- |
| A row for each write, deleted when the mark passes | A put and a delete beside the write's three puts | A tombstone for every write |
| One low-water mark and a bitmap above it | One row for a command | An upload of hours holds the mark: the bitmap grows and no later orphan is decided |
| A mark, a bitmap and a list of long-open tickets | One row for a command | Two representations, and a threshold for "long" |
| The mark is the next sequence, and **every** open ticket is listed | One row for a command | The list is as long as the writer's concurrency in that shard |

The last is the third with a threshold of zero. A gateway at 15,000 writes/s and 40 ms has about 40 open
tickets in each of 16 shards. Each is a distance from the mark, one or two bytes, and the shard keeps one
state byte for each. Only an outcome other than plain success gets a row of its own.

## Rules that came out of it

- A mutation may link only copies that carry its own ticket's ID. The shard checks that. Since a ticket is
  decided once, the copies of a rejected mutation cannot be referenced by anything, and can be queued at once.
- The check for an earlier delivery precedes the bucket fence. Otherwise a resend after a fence would
  turn an applied write into a definitive rejection. An expired writer or closed ticket gets "unknown".
- A stale generation leaves the ticket undecided, so that the caller can retry with the same copies.
- A majority can be one data site and the witness. So garbage and orphans are reported only after an
  empty command has reached both sites: no copy is deleted because of an entry that one site lacks.
- An expired writer leaves a 9-byte key in the shard for good. Those keys are the one table without a bound.

## Measurements

On a 32-core machine shared with other work (load average 50 to 310), with in-memory disks.

| Measure | First run | Three later runs, heavier load |
| --- | --- | --- |
| `BenchmarkApplyPut`, 1 for each command | 16.9 µs | 19.0, 35.1, 44.4 µs |
| 16 for each command | 15.1 µs | 30.7, 19.8, 33.1 µs |
| 256 for each command | 16.1 µs | 19.2, 28.2, 33.7 µs |
| `BenchmarkCommitResult` (16 shards, 20 ms, 4,096 callers), results/s | 55,900 | 8,900, 13,300, 13,900 |
| Its CPU for each result: clients, five replicas and Raft together | 270 µs (profiled) | 231, 206, 191 µs |

The writer's row, written once for a command, is not visible above the noise even at one put for a command.

The aim of a few microseconds for each record was missed in apply. In the profile of the first run, a result
cost 14 µs in the client, 4 µs in the server's handler, and 24 µs in each replica's apply and commit.
Half of the 24 µs is two Pebble lookups that find nothing (the result row and the output's key), mostly
seeks in skip lists. An in-memory filter of an open job's tasks would remove one of them; it was not built.

## Evidence

The simulation in `internal/metadata/shard` delivers commands late, twice and never, to a model and two
replicas, one of which restarts. Eight faults were inserted one at a time (among them no deduplication, no
queueing of a rejected blob, and acceptance of older progress), and it failed on each.
