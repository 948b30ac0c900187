# K6: a forced removal cannot stop a site that still runs (open)

**Found by** a model's review of the code and the documents.

**Symptom.** A site that is only cut off keeps its majority with the witness. It serves stale reads, and accepts revocations that are later undone.

**Why it is open.** By reasoning: no message reaches that site, and for it the state equals the loss of the other site, in which it must serve reads. Refusing
the removal would leave no way on after a real loss.

Two promises meet here: the majority side serves reads however long the other site is lost, and a lone site can be recovered. A rule that ends the stale reads must give up one of them. These were reasoned, and not built:

| Option | Why it fails |
| --- | --- |
| The majority side reads only under a lease from the other site, and the removal waits it out | A real loss of a site would stop all reads when that lease ends |
| The removal needs the witness's consent | The bug needs a survivor that cannot reach the witness, and that is also the state after the loss of both. An override would be `--force` again |
| Only the first data site may force a removal without the witness | It prevents two forced removals, but not one against a plain removal. The second site could never recover from the loss of both others |
| The survivor waits for some time before it confirms writes | The other side's reads have no end to wait for |

A replica that [restarts gracefully](k27-restart-during-a-site-loss.md) while the witness runs now rejoins, so that removal needs neither `--force` nor `--accept-data-loss`.
The flag stays necessary after a crash: that disk cannot be told from an old one (K5), and may have been the only holder of a confirmed write in its site. For a storage node above 1 GiB, `node drain`
verifies every copy and needs no such flag.

Two ways to drop the flag were reasoned, and fail on one run: a gateway of the lost site confirms a write that both its replicas and only the crashed one hold, and the crashed one's disk then loses it.
The survivor's running replica and the witness never received that entry, so their logs agree with the old disk. The survivor's marks trail it, and the one mark that covers it is in the lost site.

**Review.** The exemption for a replica that is being added was read again. It applies only if the running process saw, with a fresh map, that it had no
replica, has discarded no database since, and is no voter of the chosen log. Its log then has all that it has acknowledged as this member. No fault was found.

**Test.** `TestKnownBugCutOffMajorityServesStaleReadsAfterAForcedRecovery`.
