# N161: `--reuse` erased the tags of a published file

**Found by** a model tester of the fix of N148, which caused it.

**Symptom.** A task that ran again and published the same bytes left the object without its tags.

**Cause.** The new version had only the provenance.

**Fix.** Without `--overwrite`, a version that repeats the bytes takes its predecessor's tags. No cost. A tagging between that read and the copy [was lost](n169-repeated-file-undid-a-tagging.md).

**Test.** `TestTaskThatIsNotReusedMayRepeatItsFiles`.
