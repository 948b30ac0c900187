# E13: the jobs of a leaked key ran on after its revocation

**Found by** a model's review of the documents.

**Symptom.** Such a job could overwrite objects for days, and nothing said which jobs were the key's.

**Cause.** A job recorded only its user.

| Option | Result |
| --- | --- |
| A job fails once its key is gone | Rejected: the documented rotation would stop every job |
| The map keeps the IDs of leaked keys, and schedulers check them | Not built. It would also end a submission in progress, but any user could grow the map without a bound |
| A job records its key, and `admin key revoke` lists or cancels | Chosen |

**Fix.** The record and the status of a job have the key that signed its submission or retry. `admin key revoke` names the unfinished ones, and `--cancel-jobs` cancels them.

**Cost.** About 25 bytes in a job's record, and a listing of the unfinished jobs for each revocation.

**What stays.** A job of an earlier version has no key, so it is only named. Revoking the share of an image stops no job, as the manual says.

**Test.** `TestRevocationNamesTheJobsOfItsKeyAndCancelsThemOnRequest`.
