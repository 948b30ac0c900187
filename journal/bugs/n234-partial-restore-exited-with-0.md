# N234: a restore that left groups stopped exited with 0

**Found by** a model tester, as a lead. A model developer reproduced it on real processes.

**Symptom.** All metadata disks were old and three nodes were down. The restore continued two of five groups and exited with 0, and the cluster stayed unavailable.
The first report named changed addresses as the trigger. That was not reproduced, and has the same effect on a group as nodes that are down.

**Cause.** A group of which only a minority answers cannot tell that it has lost metadata, so it is rightly left alone, but that was only a warning.

**Fix.** After its work, the restore lists the other groups that do not serve in `stopped_groups`, and the command then exits with 1 before the salvage.
A refusal beforehand was rejected: a node with a new address is reachable only once the restored control group has registered it.

**Cost.** Up to 10 s more for a restore that leaves a group without a leader.

**Test.** `TestRestoreThatLeavesGroupsStoppedFails`.
