# K32: an upload that outlasts the drain timeout fails (open)

**Found by** a model developer's runs of [rolling restarts](../operations.md).

**Symptom.** One PUT fails if it still runs `--drain-timeout` after its gateway, or each of its storage nodes, was told to stop. Nothing is stored or lost, and a resend succeeds.

**Cause.** The gateway streams the body and cannot rewind it. It survives the loss of all streams but one.

**Why it stays.** The connection ends with its gateway, so only waiting helps there, and without a limit one slow client would hold a restart for ever.
For storage nodes, a stream would have to move to another node with its unsynced bytes. That is a new protocol on the write path, against an explicit failure that the SDKs and `mobula` retry.

**Test.** `TestUploadThatOutlastsTheDrainTimeoutOfBothNodesFails`.
