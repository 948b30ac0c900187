# N1051: a rollback leaves a group without a leader

**Found by** a model tester of the fix of [N1029](n1029-promotion-empties-the-partner.md), together with [N1050](n1050-restore-undid-a-rollback.md). A build without that fix stalled similarly.

**Symptom.** A rollback exited with 0, and the node that had installed a shard then lost its disk before the shard had been copied. In five of eight such runs the shard had no leader,
and `admin restore DIRECTORY` was refused with "no Raft group has lost metadata". Repeating the rollback repaired it.

**Cause.** Not examined. Probably the other replicas are empty members of the new epoch, and no mark proves to them that entries are missing.

**Open.** No fix has been tried, and there is no test yet. A rollback could wait until a second replica has its copy.
