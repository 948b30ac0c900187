# N218: a restore without a backup forgot the storage nodes that were down

**Found by** a model tester of the fix of [N200](n200-restore-forgot-later-nodes.md).

**Symptom.** The control group continued empty. The status was `healthy`, and salvage exited with 0 and 147 of 200 objects. `gc --delete-kept` later deleted the rest.

**Cause.** The amendment of an empty map was dropped.

**Fix.** Its nodes and topology are saved in the control database, and amend the initial rows when those are installed. No cost.

**Test.** `TestEmptiedControlGroupKeepsAStorageNodeThatIsDown`.
