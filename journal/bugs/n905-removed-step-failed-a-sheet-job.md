# N905: a removed step failed a sheet's job

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** Once an earlier step's job was removed, a repeated job failed, and advised to delete all that step's files.

**Cause.** A removed job's row counted as left out, because its provenance does not tell identical rows apart.

**Fix.** That condition is deleted: a row with the same description has run again. No cost.

**Test.** `TestReuseNamesExactlyTheStaleFiles`.
