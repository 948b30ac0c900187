# N199: the loss of a site during a replica move ended the quorum

**Found by** a model tester of site losses.

**Symptom.** A site was killed about 3 s after `node drain` of one of its metadata nodes. Reads got 503 `no majority` until a forced removal.

**Cause.** The learner was promoted at least a second before the old voter was removed. Meanwhile its site had three of six voters.

**Fix.** A learner replaces a voter of its site through Raft's joint configuration (`joint.go`), whose two majorities each survive the loss of either site.

- Leases and commit notices still need four of the six, which is always a joint quorum.
- A probe needs four of five peers instead of three, because three voters can be a quorum.
- The library refuses the changes with which a leader forgets a restarted peer's acknowledgements, so that leader ends its term instead.
- A forced recovery first leaves the joint configuration. A group that version 2 left with six voters finishes by single changes.

**Rejected.** Removing the old voter first: two of four voters are then in the other site. With one witness, no even number of voters survives the loss of each site.

**Cost.** A restart during the joint configuration, which lasts about a second, causes an election. The stored membership has two more fields, and the log a new entry type.

**Test.** `TestSiteLossDuringAReplacementKeepsTheQuorum`, and the others in `joint_test.go`. `test/model/joint.pml` has a replacement with one lost disk or site: 1.0 million states.
The other models have a fixed membership, so `TestJointQuorumsIntersectProbesAndLeaseMajorities` checks the intersections that they assume.

**Review.** A second model read every use of the voters, and found [N228](n228-removed-replica-held-its-sites-only-copy.md) and [N242](n242-probe-used-an-old-membership.md).
`joint.pml` shows that the survivors of a site loss are a quorum, and not that one of them wins. In [N313](n313-removed-voter-blocks-an-election.md), none did.
