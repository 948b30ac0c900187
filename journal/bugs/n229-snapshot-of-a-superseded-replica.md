# N229: a restored group halted on a superseded replica's snapshot

**Found by** a model developer, who ran restores during two drains on a busy machine.

**Symptom.** In three of three runs, `admin restore --accept-data-loss` exited with 0, and a shard then halted with "has lost metadata".

**Cause.** An emptied replica fetches its snapshot from the nearest peer that has the required index. That peer had been superseded and not yet reset, so it sent the database
of the discarded history. The receiver then had entries that its leader lacked, which halts the group. A forced site removal had the same window.

**Fix.** A replica installs only a snapshot whose last entry is of its own recovery epoch, and otherwise tries the next peer.

**Cost.** A refused snapshot has been transferred in vain.

**Test.** `TestSnapshotOfASupersededReplicaIsRefused`.
