# N272: a running task never got the limit of free space

**Found by** a model tester of the third fix of [K29](k29-intermediates-without-quota.md).

**Symptom.** A map that started on a cluster just under half full took 92% of the free space, and a write failed.

**Cause.** An attempt that had no limit at its start never looked for one again.

**Fix.** Every attempt checks the current limit at each write. So a quota that is set meanwhile applies too.

**Test.** `TestLimitAppliesToARunningTask`.
