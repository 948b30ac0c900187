# N1205: `key revoke --cancel-jobs` succeeded while a job of the key ran on

**Found by** a model tester of the operator's tools, as a lead. It is a gap in the fix of [E13](e13-revoked-keys-jobs-ran-on.md).

**Symptom.** A job that a gateway of version 4 had accepted continued. The command printed a notice and exited with 0, so a script took the key's jobs for ended.

**Cause.** Such a job records no key.

**Fix.** The command exits with 1 while such a job has not ended. Cancelling all of them was rejected, because it would end other users' work.

**Cost.** Just after an upgrade, it also fails for a job of another key.

**Test.** `TestRevocationFailsIfItCannotCancelAJobThatMayBeTheKeys`, against a mock gateway.
