# N794: a move counted as rejected after its copy

**Found by** a model tester of the clients.

**Symptom.** With only a read grant on the source, `MoveObject` replaced the destination, and `IsRejected` was true.

**Cause and fix.** The deletion's 4xx was returned as if it were the call's only request. It now has `Resent`, as in `DeleteObjects`, the only other call with two visible writes.

**Test.** `TestOneDeniedKeyDoesNotStandForTheOthers`.
