# Bounding the work of one log entry

## Problem

Every replica matched each overwritten or deleted key against all pinned globs of its bucket while it applied the log, and
wrote one row for each matching pin. A failed job keeps its pins for 7 days. After one failed job with 10,000 globs, or 1,000
ordinary ones, a recursive delete stalled every bucket for minutes, and a restart replayed the stall.

## Options

1. *Index the selectors (a trie, or one automaton for all globs).* It fixes the matching but not the rows: 1,000 pins over one
   prefix still need 1,000 rows for each deleted key. Not built.
2. *Charge each version to one pin, and move it to another when that pin ends.* No background work, but the choice must be cheap
   and therefore inexact, so a failed job over `**/*.vcf` would keep unrelated deleted objects, and their quota, for 7 days. Not built.
3. *One row for each superseded version, keyed by the index that superseded it, and an exact decision later.* Chosen. A pin
   finds its version with one seek. Apply tests at most 16 pins, by literal prefix and common literal suffix, and retains if in
   doubt. The leader matches exactly on a database snapshot and proposes the removal of what no pin reads. That is safe from any
   stale state, because every later pin has a later index than the row.

`BenchmarkDeleteUnderPins`, time to apply one deletion, one run of 200 on a shared machine:

| Pinned | A row for each pin, exact matching | Chosen |
| --- | --- | --- |
| Nothing | 10 µs | 12 µs |
| One glob | 16 µs | 18 µs |
| One pin with 10,000 globs that do not match | 15,400 µs | 16 µs |
| 1,000 pins that match | 8,700 µs | 11 µs |

The price: versions are unlinked about a second after their pin's release instead of in its entry, and a hold delays writes
that share a glob's prefix and suffix without matching it.

## Old entries

After an upgrade the replicas replay different suffixes of the old log, and then compare hashes of their state. So an entry of
format 1 still matches exactly and writes a row for each pin, and readers consult both kinds of row. The first entry of
format 2 ends that, also for pins that format 1 stored. The shard's model test upgrades in the middle of every third seed.

## The other loops in apply

| Loop | Was | Now |
| --- | --- | --- |
| Parts of aborted or completed uploads | 10,000 for each of 256 mutations | 2,048 for an entry; a marker row leaves the rest to the leader's cleanup |
| Holds tested for each mutation | Unbounded, with their globs | 1,024, by filter |
| Ending a hold | Queued holds x waiters x holds | Holds x waiters, at most 262,144; past that the shard answers "overloaded" |
| Expiring holds | All in one entry | One for each entry |
| Staged and deferred writes | 16,384 and 32,768 | The same, and 32,768 for the parts and results of the deferred ones |

Queries still evaluate globs. A page of a pin's scan ends after 100 ms, and so does the search for each selector's first match,
which had no bound and no way to stop.
