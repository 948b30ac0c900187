# N206: `--reuse` took over wrong results of version 2

**Found by** a model tester of jobs.

**Symptom.** Version 2 took a task over a truncated input for a success ([N28](n28-and-list-failure.md)). After the upgrade, a job with `--reuse` succeeded without that input's output.

**Cause.** Only that version's split results were excluded.

**Fix.** `--reuse` takes no result without a checksum of its programs. That identifies the results of earlier versions, also after a retry has copied them and given them the current format version.
A retry still keeps them: like a job that runs across the upgrade, it completes the earlier job, and `test/upgrade` requires that its outputs stay the same. The changelog says so.

**Cost.** The first `--reuse` after the upgrade runs every input, and needs `--overwrite` where published files come out differently.

**Test.** `TestResultOfVersion2IsRetriedButNotReused`.
