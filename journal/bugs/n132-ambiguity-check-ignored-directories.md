# N132: the ambiguity check of `ls` and `rm -r --glob` ignored directories

**Found by** a model tester of the fix of N114, which caused part of it.

**Symptom.** With a stray key `out/*`, `ls 'out/*'` omitted the directories beside it. `rm -r --glob '*/s[1]'` deleted `s1/` and kept `s[1]/`.

**Cause.** The check selected keys as a job does, while these commands also take everything below a matching directory.

**Fix.** It uses the caller's own predicate. That costs one more lookup for each pattern.

**Test.** `TestAmbiguityOfAGlobCoversDirectories`.
