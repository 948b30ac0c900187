# N131: rclone failed when it repeated a write within a second

**Found by** a model tester of the fix for [K1](k1-resends-without-an-id.md).

**Symptom.** On a healthy cluster, 5 to 15 of 24 sequential `rclone touch`, `rcat --size` and `copyurl` commands got 503, each after a deletion of the key.

**Cause.** That fix refused an equal signing second at once if the program retries. Only rclone's copies of files do so with a backoff.

**Fix.** rclone has the window of 2 s of other programs.

**Cost.** A first request of rclone that has its resend's second, and arrives within 2 s of it, still applies. For s5cmd, a loop that writes and deletes one key takes about 1.5 s a round.

**Test.** `TestOnlyS5cmdIsKnownToRetry`, with the window's cases in `TestOvertakenRequestIsRefusedUnlessItIsARetry`.
