# N49: `IsRejected` was true for a call that deleted keys

**Found by** a model tester of the clients.

**Symptom.** `DeleteObjects` with one permitted and one denied key deleted the first, and its error claimed that nothing was applied.

**Cause.** The error described only the last request of a call that sends several.

**Fix.** The call tracks whether any of its requests may have deleted a key, and then sets `Error.Resent`. No cost.

**Test.** `TestOneDeniedKeyDoesNotStandForTheOthers`.
