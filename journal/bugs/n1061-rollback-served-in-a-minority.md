# N1061: a rollback served in a site that was cut off

**Found by** a model tester of the operator's tools.

**Symptom.** A site was cut off as its node installed the control group's backup. The operator removed that site and repeated the rollback in the other, both without `--force`.
The isolated site answered with old bytes and 404. After the heal both sites were `unavailable` in 3 of 7 runs, and the advised restore then undid up to 16 of 20 confirmed writes.

**Cause.** A rollback used the mechanism of a recovery without a quorum on a group that had one. The installed replica led at once, and its partner became a second voter.
The majority never heard of that epoch, and its repetition chose the same generation. Two established lineages ignore each other, and a restore orders them by a random number.

| Option | Verdict |
| --- | --- |
| Announce every installation (reasoned) | The majority would stop, and need `--force`, after which the isolated site still answers |
| Fail if a host is missing at the shards' suspension (reasoned) | A cut can follow any check |
| Install the backup with the previous membership (reasoned) | Empty replicas wait for every member, and the request would wait for two snapshots |
| **The installed replica waits for a majority of the previous voters** | Chosen |

**Fix.** The gateway names the previous voters, and the restored membership keeps them until its first change, so the rule outlasts a restart. The replica's probe ends only once a majority of them has answered in the new epoch.
Each of those has been reset, so the earlier epoch has no quorum, and any repetition that has a majority learns of the generation. Until then the replica neither leads nor publishes a map, and yields to another lineage.
A group without a leader whose silent replicas the operator has declared lost with `--force` waits for nobody. A node of version 4 ignores the rule.

**Cost.** A round trip and a reset before the first election. If the cut follows that moment, the majority's replicas are empty, and it needs the other site or a forced recovery, as before.

**Result.** In three runs of the tester's case, the isolated site gave 503 to all 20 GETs. After the heal and `site add`, both sites were healthy with every write.

**Tests.** `TestRollbackServesOnceAMajorityHasJoined` and `TestIsolatedRollbackYieldsToItsRepetition`.
