# K23: logs reported copies and metadata as lost that were not

**Found by** a model, in the logs of load tests and simulations.

**Symptom.** Under deletes, reconciliations logged missing copies. A new replica logged that metadata was lost while its group served.

**Cause.** A copy that was deleted after its page was read counted as missing. A replica whose probe had ended compared later marks with that probe, also when
it had found a leader and its peers had since become silent.

**Fix.** The first missing copy of a shard counts only if a record still names it. A probe that found a leader is no evidence of a loss.

**Cost.** One lookup for each copy that is deleted during a first reconciliation.

**Unchanged.** `admin status` exits with 0 for every verdict, because the released documents promise that to scripts.

**Test.** `TestReplicaOutsideARunningGroupReportsNoLoss`. The reconciliation's count has no test, because it needs a deletion between two steps of one call.
