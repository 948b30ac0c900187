# N114: `ls` and `rm --glob` accepted globs that jobs reject as ambiguous

**Found by** a model tester of jobs and clients.

**Symptom.** `rm --glob '**/s[1].fq'` deleted `s1.fq` and kept `s[1].fq`, and `ls` omitted the latter.

**Cause.** The fix of K19 applied only to jobs.

**Fix.** Both commands use `ResolveUnambiguous`. A pattern with a class after a wildcard costs one more listing of at most 100,000 keys.

**Test.** `TestListAndRemoveRejectAmbiguousGlobs`.
