# N255: an argument counted as a grep in an exported function

**Found by** a model tester of the fix of N213, which was incomplete.

**Symptom.** `samtools view $F -o grep.sam || echo damaged` failed the task on a truncated BAM. Version 2 printed `damaged`.

**Cause.** The check in another bash looked for `grep` in all its arguments, which include the stage's last one and its output file.

**Fix.** It gets the program's name at a fixed position, and tests only that. No cost.

**Test.** `TestDamageThatALibraryReportsFailsTheTask`.
