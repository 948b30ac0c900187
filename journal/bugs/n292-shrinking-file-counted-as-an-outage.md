# N292: a file that shrank during its upload counted as an outage

**Found by** a model tester of the clients.

**Symptom.** `cp -r` retried for 20 s, blamed the gateway and skipped all other files. It exited with 1.

**Cause.** Only net/http noticed the early end of the body, and its error passed for a connection's.

**Fix.** The body's reader returns `ErrChanged` at an early end.

**Cost.** None.

**Test.** `TestSourceThatShrinksDuringItsUploadIsNoOutage`.
