# N220: a replica in a joint configuration sent no farewell

**Found by** a model tester of the fix of [N199](n199-site-loss-during-a-replica-move.md).

**Symptom.** A site was lost during a replica move, and a surviving metadata node stopped gracefully within the next seconds. Reads did not resume after its start.

**Cause.** A farewell needed half of the six voters as recipients, and only two survive.

**Fix.** It also suffices that the sender and its recipients are a joint quorum. Every probe, and every quorum without the sender, then includes a recipient.

**Test.** `TestGracefulRestartDuringAReplacementAndASiteLoss`.

**Still open.** A membership change that the stopped replica has not applied voids its farewell. That includes any replica move while it is stopped. `TestMembershipChangeInvalidatesAShutdownRecord` shows it.
