# N276: a backup from before a new `secrets.key` locked out every user

**Found by** a model tester of the operator's tools.

**Symptom.** After the replacement of the CA and of `secrets.key`, the restore of an earlier backup exited with 0, and no access key worked.

**Cause.** Nothing checked that the gateways could still open the backup's sealed secrets, and the procedure discarded the old block.

**Fix.** The gateway reads the access keys as it uploads the control group, and refuses the restore before any change if it can open none and knows no later key of their users.
The procedure now takes a new backup, and keeps the old block with the earlier ones.

The first fix skipped keys that straddle two chunks of 2 MiB, as a backup with 14,000 users showed on real processes. The gateway now keeps the result between chunks, and decides at the last.

**Still open.** A gateway that has missed a chunk, because the client changed gateways, does not refuse. One usable key of any user passes on purpose: without the old block, a refusal would take the data from that user too.
In both cases the old block restores access.

**Cost.** The gateway decompresses the control group's backup.

**Test.** `TestRestoreRefusesABackupWhoseKeysCannotBeOpened`, `TestRestoreChecksTheKeysOfAllChunks`, `TestKnownBugUploadThroughTwoGatewaysSkipsTheKeyCheck`.
