# N145: a restore made removed nodes active again

**Found by** a model tester of the operator's tools.

**Symptom.** The status showed a node that had been removed since the backup as down, and the salvage failed on it.

**Cause.** The restored map had the node's old row.

**Fix.** The [amendment](k7-restore-revived-keys.md) carries the removed nodes. A node with the metadata role is left out, because the restored groups may be assigned to it; it must be removed again. No cost.

**Test.** `TestRestoreRevivesNoRemovedStorageNode`.
