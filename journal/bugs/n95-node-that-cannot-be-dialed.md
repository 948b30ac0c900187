# N95: a storage node that accepted no connection counted as live

**Found by** a model tester.

**Symptom.** After a restart with a wrong `--advertise`, the status was `healthy` and nothing was repaired. Without the other site, half of the objects were
unreadable.

**Cause.** Liveness rested on the node's outgoing heartbeats.

**Fix.** A storage node asks the control replicas of its site to call it back. If those that answer fail three times in a row, it reports its store as failed,
which placement, repair and the status already handle.

**Cost.** Two small calls for each storage node every 10 s, less often in a large cluster.

**Test.** `TestStorageNodeThatCannotBeDialedIsReportedAndRepaired`.
