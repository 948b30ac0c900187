# N987: a valid file of a removed job is named as stale

**Found by** a model tester of the fix of N902, which caused it.

**Symptom.** A job with `--reuse` fails and advises to delete a group's file whose input exists.

**Cause.** A tombstone has no inputs, so equal INPUT arguments are taken for equal inputs. The removed job may also have had a list, or a later snapshot.

**Fix.** The comparison of arguments is deleted. A group's file names one of its inputs, which is looked up; see [stale files](../stale-files.md).
A file of version 4 names none, so after its job's removal it is still reported, now whatever the arguments: nothing can show that it is valid.

**Test.** `TestReuseNamesExactlyTheStaleFiles`.
