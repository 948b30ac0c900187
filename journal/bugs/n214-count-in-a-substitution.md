# N214: `--split` missed a count in awk's own arguments

**Found by** a model tester of the fixes of N165 and N194, which caused it.

**Symptom.** `awk '{print $1-1}' <(wc -l)` counted 299,997 of 300,000 rows. `grep 'a -strand'` and `cat <(sort -n)` were refused.

**Cause.** Only earlier calls counted as counters, and `uniq -c` did not. Options were sought in the whole text of a call.

**Fix.** The call's own substitutions and `uniq -c` count, and options are matched by argument. No cost.

**Test.** `TestIgnoresHeader`.
