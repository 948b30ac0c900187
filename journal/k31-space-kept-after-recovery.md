# K31: space that is not reclaimed (open)

**Found by** a model's review of the code and the documents.

**Symptom.** Orphans from before a restore, an upgrade or a node's first mark, superseded databases, and one row for each expired writer stay on disk.

**Why it is open.** No fix was tried. The first two may be the last copy of a confirmed write, which only an operator can rule out. `admin gc --delete-kept` now
deletes all such orphans (N48). An expired writer's row is what refuses its late writes.

**Test.** `TestKnownBugRestoreLeaksSupersededDatabases`.
