# N12: `mobula restore` replaced a concurrent write

**Found by** model testers of histories and of the clients.

**Symptom.** A key that was written during `restore -r` got its deleted content back, and both commands succeeded.

**Cause.** The copy was decided from an earlier listing, and had no condition.

**Fix.** `RestoreVersion` sends `If-None-Match: *` if the listed version was a delete marker, and otherwise `If-Match`. A changed key is reported and skipped.
With `--before` or `--version-id` the exit status is then 1. No cost.

**Test.** `TestRestoreKeepsAConcurrentWrite` writes each key between the listing and the copy.
