# N8: a stray file made a node delete an intact copy

**Found by** a model tester of the stored bytes.

**Symptom.** With `NAME.data.md5` beside a large copy on both nodes, a restart lost the object.

**Cause.** Recovery grouped only adjacent names. The stray name separated `NAME.label` from `NAME.data`, so the label looked like an interrupted commit, and all
files of `NAME` were removed. `Sscanf` also accepted trailing text in the names of copies and segments.

**Fix.** Names are grouped in a map, and a stem counts only if it equals the name that the store would write.

**Cost.** None.

**Test.** `TestStrayFilesAreIgnored`.
