# N1062: a paused gateway continued a rollback that had been ended

**Found by** a model tester of the operator's tools.

**Symptom.** The gateway of a rollback was paused once the control group had its backup. The operator ended the rollback, as the status advised, and 20 writes were confirmed.
The gateway resumed and installed the backup in every shard: all 20 were undone in a `healthy` cluster, in three of three runs.

**Cause.** Ending a rollback removed its fences, and left the uploaded databases installable. Only a line in the plan asked that no rollback be running.

**Fix.** The ending first has every replica discard its upload, then inspects the epochs again, and then removes the fences. So an installation either precedes the discard and is seen, or fails.
The discard is chunk 0 of backup 0, at which a node of version 4 starts an empty upload, to the same effect.
An installation now holds the upload's lock until its replica has stopped. Before, a chunk 0 could replace the database between its sealing and the reset.

**Rejected by reasoning.** The gateway could check its fence before it suspends the shards, but a pause can follow the check. A suspended replica cannot tell whether its fence has been removed, since that entry may be unapplied or only on others.

**Cost.** Two more rounds to the metadata nodes. The resumed gateway still suspends the shards, which stops them for 15 s.

**Result.** In two runs of the tester's script, the resumed command failed with "has not received backup", and all 20 writes stayed.

**Test.** `TestEndedRollbackInstallsNoBackup`.
