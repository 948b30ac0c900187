# N81: a shell that nobody read outlived its grant

**Found by** a model tester of the clients.

**Symptom.** After a revocation, writes still ran commands, and their status revealed the object.

**Cause.** Only a read checked the rights.

**Fix.** The gateway checks them before each write too, and closes the shell on a denial. A check on the shell's node failed: a storage node's map has no users,
so it denied everyone. Cost: a second round trip to the node for each write.

**Test.** `TestRevocationEndsAShellThatIsOnlyWritten`.
