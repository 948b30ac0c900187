# N913: a restore on full nodes never ended

**Found by** a model tester of the operator's tools, from a suspicion in an earlier review.

**Symptom.** 13 of 64 objects stayed unreadable although both copies were intact, and `gc --delete-kept` was refused.

**Cause.** Linking a moved copy makes a new one, and so does repair. Those duplicates took the free space, and the kept copies may go only after the check.

**Fix.** A check that lacks space deletes each kept copy of a current version whose record names another copy in the same site, after reading that one in full. So every new copy returns its space.
Linking the kept copy itself was rejected, because its ID may be in the restored garbage queue.

**Cost.** A cluster without room for even one such object, or whose duplicates are all of noncurrent versions and parts, needs another storage node. The status says so.

**Test.** `TestRestoreLinksMoreMovedCopiesThanTheFreeSpaceHolds`.
