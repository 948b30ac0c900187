# N795: a large copy stalled its shard's repair

**Found by** a model tester of large objects.

**Symptom.** Small objects kept one copy for 193 s behind one of 768 MiB, where the bandwidth allows 12 s.

**Cause.** Each shard had 1/N of the bandwidth, and paid for a copy before it started the next.

**Fix.** See [the repair budget](../repair-budget.md).

**Test.** `TestOneShardUsesTheBandwidthThatTheOthersLeave`, `TestLargeCopyDelaysOnlyLargeOnesAndAllKeepTheRate`, `TestCopyWithoutSourceOrTargetCostsNoBandwidth`.
