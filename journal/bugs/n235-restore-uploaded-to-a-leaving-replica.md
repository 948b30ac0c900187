# N235: a restore during drains restored only some groups

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** `admin restore --accept-data-loss` during two drains exited with 1 after it had returned some groups to the backup.

**Cause.** By reading: a group's backup went to any running replica, also to one that its move then deleted. The groups are installed independently.

**Fix.** It goes to an assigned replica on an active node if there is one. If a receiver has lost its replica by the end of the upload, the restore is refused before any group changes.
Twelve restores during drains then succeeded, where both earlier runs had failed at their first. A receiver that crashes during the installation still gives status 1, and the command must be repeated.

**Cost.** None.

**Test.** `TestBackupIsUploadedToAnAssignedReplica` and `TestRestoreChangesNoGroupIfAnUploadTargetHasLostItsReplica`.
