# N904: a deleted input made other groups' files stale

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** A lane of one sample was deleted and that sample merged again. The job failed, and advised to delete another sample's file.

**Cause.** One flag for the whole earlier job said that an input was deleted.

**Fix.** There is one for each group. It costs a lookup for each unselected input, as it did when none was deleted.

**Test.** `TestReuseNamesExactlyTheStaleFiles`.
