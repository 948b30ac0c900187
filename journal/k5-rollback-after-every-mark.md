# K5: a rollback after every mark goes unnoticed (open)

**Found by** a model's review of the code and the documents.

**Symptom.** Four or five replicas return to a moment after every mark, and the confirming gateways have crashed. The last writes are lost. A test of N58 met
this once, when it erased four disks and the gateways' marks just after a write.

**Cause.** Marks are saved up to 0.5 s after a write is confirmed.

**Why it is open.** All options were reasoned, and none was built. The disks that remain equal those of a run without the last writes, so no rule at the restart
can tell the two apart.

- A gateway could sync its mark before each reply. That puts its disk into every write, and helps only if every election also waits for every gateway, so one
  dead gateway would stop a restart.
- An election could wait for all five replicas, which would protect an intact fifth. Then one dead metadata node would stop a restart.

**Test.** `TestKnownBugRollbackAfterEveryMarkLosesAWrite`.
