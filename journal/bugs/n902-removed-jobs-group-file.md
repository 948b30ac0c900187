# N902: a removed job's group file was counted twice

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** After `job rm` of its writer, the file of a renamed input's group no longer failed the next job.

**Cause.** A tombstone has no results, so no input of it was found deleted.

**Fix.** If a removed ancestor had the same INPUT arguments, a group that this job lacks has lost its inputs. With other arguments it may only be unselected, so its file stands, which is N908. No cost.

**Test.** `TestReuseNamesExactlyTheStaleFiles`.

The next model tester found that a removed sibling's group was not named, and that all lists of `--inputs-from` counted as the same arguments, so that valid files were named.
The rule now covers any related job, and no job with a list, which remains part of N908 (`TestReuseNamesExactlyTheStaleFiles`).
