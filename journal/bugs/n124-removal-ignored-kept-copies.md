# N124: `node remove` ignored copies that had not been salvaged

**Found by** a model tester of the operator's tools, by reading.

**Symptom.** After a restore, a drained node was removed without a word although it kept the bytes of writes whose records were lost.

**Cause.** The removal counted only referenced copies, and a drain moves no other.

**Fix.** The removal of a live node with such copies needs `--accept-data-loss`, and the refusal names `admin salvage` and `admin gc --delete-kept`. A dead node cannot be asked.

**Cost.** One listing on that node. After a power loss with writes in flight, a removal can need `admin gc --delete-kept` first.

**Test.** `TestRollbackAfterEveryMarkKeepsTheCopiesForSalvage`.
