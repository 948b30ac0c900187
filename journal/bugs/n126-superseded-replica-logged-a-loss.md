# N126: a forced site removal logged lost metadata

**Found by** a model tester of the operator's tools.

**Symptom.** After a removal that lost nothing, a surviving replica logged an error that recommended `admin restore`.

**Cause.** The promotion had emptied it, so it was behind every mark until it was added again.

**Fix.** A replica whose log has no entry of its epoch logs no loss. Its status still names the mark, which a restore needs if the promoted replica is lost too. No cost.

**Test.** `TestSupersededReplicaLogsNoLoss`.
