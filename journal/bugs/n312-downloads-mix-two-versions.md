# N312: rclone and s5cmd mix two versions in one download

**Found by** a model tester of the clients. **Open.**

**Symptom.** If a key is overwritten during `rclone copyto` (over 256 MiB) or `s5cmd cp` (over 50 MiB), the file has ranges of both versions, and the exit status is 0.

**Cause.** Inferred from their behavior: they fetch ranges without `If-Match` or a version ID, and rclone has no MD5 of a multipart object from another client.
`mobula`, the AWS CLI and boto3 fail instead.

**Why it is open.** Nothing ties such a request to an earlier one. To answer it from the old version would be a stale read for every other client with that access key. No fix was built.

**Test.** `TestKnownBugS5cmdMixesTwoVersions`.

This describes version 3. [Version 4](../client-data-loss.md) replaces it.
