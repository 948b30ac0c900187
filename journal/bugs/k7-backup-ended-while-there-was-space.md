# K7: a backup's retention ended while there was space

**Found by** a model's review of the documents.

**Symptom.** By default the retention ended at a quarter of the free space, and a later restore listed objects without bytes.

**Cause.** The limit was fixed at the backup, so that no failure could lower it.

**Fix.** Partial. The default retention ends only when it has passed that quarter and less than the quarter is still free. A failure can thus end it no earlier than before.

**Still open.** On a site that full, either the backup or the writes must give way, and a forgotten backup must not stop the cluster. `--max-retained` chooses the other way.

**Cost.** A forgotten backup can take three quarters of the free space.

**Test.** `TestKnownBugBackupEndsOnAFullSite` shows both.
