# N171: a binary that writes to `>(head)` was taken for a stopped script

**Found by** a model tester of fixes, who compared jobs with version 2.

**Symptom.** `$SORT -o >(head -1)` and `bin/tee >(head -1)` failed with status 141.

**Cause.** Since N133, a name with an expansion and a path among the task's files count as scripts, whose SIGPIPE must come from stdout.

**Fix.** For a call with a `>(...)` argument, the judge reads the start of the program. An ELF file that is no shell and no known wrapper passes, as it does under its plain name.
Excusing every such call was rejected: a stopped script would pass. Cost: it does pass behind an unknown binary wrapper, if its name lacks `.sh` and the call has such an argument.

**Test.** `TestBinaryPassesWithSIGPIPEFromASubstitution`.
