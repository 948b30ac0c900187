# N1172: a power loss during a replica's move delays the election, and the status reports lost metadata

**Found by** a model tester of the recoveries. It is open.

**Symptom.** All metadata nodes were killed during a drain, and restarted on intact disks. One shard had no leader for 43 s, and the status advised `admin restore`. It recovered by itself, and lost no write.
That showed once with plain kills, and in 3 of 14 rounds in which the other nodes' last writes were refused.

**Cause, by reading.** Only the learner has the last, uncommitted entry. Each voter's probe takes the best log of all replies, so every voter counts as outdated, until a later probe happens to end before the learner's reply.
The fix of N1051 reports that state as a loss, which it is only in a new epoch.

**Not tried.** A probe that has heard every voter could ignore a learner's log. But after a forced recovery a learner may have the only copy of committed entries, so the rule needs the simulation.

**Test.** `TestKnownBugLearnersUncommittedEntryOutdatesEveryVoter`.
