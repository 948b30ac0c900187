# K23: the status could miss objects without a live copy

**Found by** a model's review of the code and the documents.

**Symptom.** With storage nodes down in both sites, the verdict stayed `degraded` although some objects were unreadable.

**Cause.** Each request read only the first 1,000 copies of each dead node and shard, so no number of requests reached the rest.

**Fix.** A request scans for up to 2 s, and the gateway's next one continues there. The scan starts again when another node is lost, or after a recovery of a shard. Until it ends, the status says that objects may be unreadable.

**Cost.** One scan of the dead nodes' index for each gateway that is asked, and status requests of 2 s until it ends. Not measured at size.

**Test.** `TestStatusFindsAnUnreadableObjectBehindManyReadableOnes`.
