# N1172: a power loss during a replica's move delays the election, and the status reports lost metadata

**Found by** a model tester of the recoveries.

**Symptom.** All metadata nodes were killed during a drain, and restarted on intact disks. One shard had no leader for 43 s, and the status advised `admin restore`. It recovered by itself, and lost no write.
That showed once with plain kills, and in 3 of 14 rounds in which the other nodes' last writes were refused.

**Cause, by reading.** Only the learner has the last, uncommitted entry. Each voter's probe takes the best log of all replies, so every voter counts as outdated, until a later probe happens to end before the learner's reply.
The fix of N1051 reports that state as a loss, which it is only in a new epoch.

With one voter down it did not end at all, because each probe then waits a tick for further replies. The test shows that.

**Fix.** The first probe is unchanged. A later one, which only a replica without a leader makes, ignores the learners if most voters have a log of the present epoch and their replies suffice.
That is the result of a probe to which the learners reply late, so it allows no run that was impossible before. If half the voters are empty, as in N1051, the learner counts, and the status advises a restore only then.
Marks still stop voters whose disks are old.

**Rejected by reasoning.** Correcting only the status would have left the group without a leader and without advice. Ignoring learners in the first probe too would save a second, and change every start.

**Tests.** `TestVotersElectDespiteALearnersUncommittedEntry`, `TestProbeIgnoresALearnerOnlyIfMostVotersHaveALog`, and three cases of `TestGroupWithoutAnElectableLogIsLost`.
