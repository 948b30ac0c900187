# N261: `rm -r --glob` was denied directories with their own grants

**Found by** a model tester, as a lead, and repeated on real processes by a model developer.

**Symptom.** With grants on `d/` and `e/`, `rm -r --glob 's3://B/{d,e}'` got AccessDenied.

**Cause.** It listed the prefix `d`, which the grant does not cover.

**Fix.** After that denial it takes the name as a directory, as [`rm -r` does](n173-directory-taken-for-a-key.md). No cost.

**Test.** `TestGrantsOnPrefixesSufficeForGlobsAndDirectories`.
