# N785: a restore deleted files that were published after the backup

**Found by** a model tester of the operator's tools.

**Symptom.** 7 of 8 files of a succeeded job were neither under their keys nor in `lost-found`.

**Cause.** The backup had them as staged objects, whose link keeps the copies. The restore drops intermediate objects, and the garbage queue deletes even kept copies.

**Fix.** A shard records the index of its restore, and never queues the copies of a file that was staged before it. The rule lies in `unlinkBlob`, so it also covers the job's own cleanup.
Salvage and `gc --delete-kept` wait until those records are gone, since the copies count as referenced until then.

**Cost.** Staged files that were never published are salvaged too.

**Test.** `TestRestoreQueuesNoCopyOfAStagedFile`, `TestRecoveriesLoseNoConfirmedWrite`.
