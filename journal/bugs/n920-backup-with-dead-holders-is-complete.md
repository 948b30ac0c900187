# N920: a backup whose retained copies were all on dead nodes was `complete`

**Found by** a model tester of the fixes to backups.

**Symptom.** With one storage node lost in each site, the backup was `complete`, and its restore lacked 14 of 90 objects.

**Cause.** `damaged` came only from the repair queues of live holders, and the status's scan of dead holders had skipped retained blobs since N858.

**Fix.** That scan has a second pass for retained blobs, with its own cursors.

**Cost.** A status reads the dead nodes' records twice while both sites have such nodes and a complete backup retains bytes.

**Test.** `TestBackupIsDamagedWhileAllHoldersOfARetainedBlobAreDown`.
