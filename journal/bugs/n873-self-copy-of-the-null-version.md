# N873: a copy of the null version onto its own key undid a confirmed write

**Found by** a model tester of the core.

**Symptom.** In an unversioned bucket, CopyObject from `KEY?versionId=null` to KEY put the old bytes back over a concurrent PUT or DELETE.

**Cause.** A copy that named a version had no condition, because versions do not change. A write replaces the null version.

**Fix.** Such a copy commits only if the null version is still its source, and otherwise starts again. A noncurrent one, in a suspended bucket, needs a new condition of format 5. No cost.

**Test.** `TestCopyOfTheNullVersionOntoItsOwnKeyKeepsAConcurrentWrite`.
