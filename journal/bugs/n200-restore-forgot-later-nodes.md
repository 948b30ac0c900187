# N200: a restore forgot later storage nodes that were down

**Found by** a model tester of the operator's tools.

**Symptom.** The status was `healthy` while 19 of 200 objects were unreadable. After the loss of every group, salvage exited with 0 and lacked 20 of 200.

**Cause.** The restored map lacked a node that had joined since the backup until that node registered again, and the status and salvage ask only the map's nodes.

**Fix.** The amendment and a gateway's `known-map` carry the storage nodes. If every gateway has lost its disk, none is known; see [K7](k7-restore-revived-keys.md).

**Cost.** One row for each storage node in `known-map`. A later node that will not return needs `node remove`.

**Test.** `TestRestoreKeepsALaterStorageNodeThatIsDown`.
