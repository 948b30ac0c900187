# N238: `--split` misjudged two subtractions

**Found by** a model reviewer of the fix of [N165](n165-any-subtraction-refused-a-split.md), which caused it.

**Symptom.** `{ awk '{print $1-1}'; } < <(wc -l)` counted 399,996 of 400,000 rows. `uniq -c | awk '{print length($2)-1}'` was refused.

**Cause.** A count in a redirection was seen only on a simple command. Any `)-1` after a count was taken for its header.

**Fix.** A count in a redirection precedes everything in its statement, which replaces the search for substitutions. The length of a field is no count.

**Test.** `TestIgnoresHeader`.
