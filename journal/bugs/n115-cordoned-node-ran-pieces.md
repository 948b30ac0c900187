# N115: a cordoned node kept starting pieces

**Found by** a model tester of the operator's tools.

**Symptom.** The second holder of a split input stayed busy with new pieces after its cordon.

**Cause.** The task's node read the cordon only at the task's start, and the holder never did.

**Fix.** A cordoned node declines pieces, which the task's node then runs itself. It costs nothing else.

**Test.** `TestCordonedNodeDeclinesPieces`.
