# N338: `ls` hid matches that `rm -r --glob` deleted

**Found by** a model tester of the fix for N291.

**Symptom.** With `run{1,2}.log` stored, `ls -r 's3://runs/run{1,2}'` listed only that key, and `rm -r --glob` of the same text deleted `run1/` and `run2/`.

**Cause.** `ls` took the text literally if any key started with it.

**Fix.** It does so only if the text is a stored name, is no valid glob, or matches nothing.

**Cost.** `ls 's[1]'` lists `s1` and not `s[1].fq` if both exist; `s[1]*` lists the latter. A user who may not list the alternatives gets `AccessDenied` for a partial name.

**Test.** `a partial name hides no match` in `TestGlobsAndCopies`.
