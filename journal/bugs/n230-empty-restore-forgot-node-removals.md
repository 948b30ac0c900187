# N230: a restore without a backup forgot node removals

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** After `admin restore --yes` on empty metadata disks, a removed storage node joined again as `active`.

**Cause.** The initial rows of an empty map took the known topology and storage nodes, and not the removed nodes.

**Fix.** They take those too, like a backup.

**Cost.** None.

**Test.** `TestRestoreWithoutABackupKeepsANodeRemoval`.
