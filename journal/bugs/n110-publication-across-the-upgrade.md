# N110: a job published its files again after the upgrade

**Found by** a model tester of the operator's tools.

**Symptom.** After an upgrade from version 2, a job with `--overwrite` undid 97 of 403 PUTs and 94 of 402 DELETEs of its files, and succeeded.

**Cause.** Version 2 [recorded no publications](n1-files-published-twice.md). A staged file whose key lacks it may never have been published, or a client may have changed the key since.

**Fix.** Such a file of a result of version 2 is not published, and the job fails with its key. Comparing modification times would trust two clocks, and says nothing about a delete.

**Cost.** A job that the upgrade stops in the middle of a publication needs `job retry`.

**Test.** `TestSuccessorDoesNotRepeatAPublicationOfVersion2`.
