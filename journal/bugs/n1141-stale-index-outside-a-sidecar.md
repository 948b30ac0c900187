# N1141: a job's stale index was refused only as a sidecar

**Found by** a model tester of the clients.

**Symptom.** A map published `genome.fa.fai`, and a client replaced `genome.fa`. `--sidecar .fai` failed, but the same pair as an asset directory, in a sheet's prefix cell or under `--reduce-files` gave another sequence's bases with status 0. With a BAM, a task saw 1,276 of 20,000 reads.

**Cause.** [N349](n349-index-of-another-version.md)'s comparison of an index's provenance with its data ran only for a sidecar rule. Its later comparison of offsets covers the other ways, but misses an append. The fix found a second hole: the rows of a sheet's page share the records of equal cells, and the first row dropped the provenance. So only that row failed.

**Fix.** `CheckSiblings`, which every set of objects that a task gets already passes, also checks each index against the data of its name in the set. The comparison of offsets uses the same pairing. A record is stripped only after its last check.

**Option that was not taken.** Pairing by provenance instead of by name. A task's index lists all its files as siblings, so replacing one BAM would have refused the indexes of the others.

**Cost.** One test of the suffix for each object, and one map of the set if it has an index. A stale index refuses an asset directory even if no command reads it.

**Test.** `TestIndexOfAnotherVersionIsRefusedWhereverItMeetsItsData`.
