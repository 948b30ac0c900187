# N165: `--split` refused any command with `)-1`

**Found by** a model tester of the fix of N156, which caused it.

**Symptom.** `awk '{print $2+length($4)-1}'` and `grep -E '(IL|PD)-1'` were refused on a VCF.

**Cause.** The pattern for a count less its header was applied to the whole text of the command.

**Fix.** A subtraction counts only where a count can exist: from awk's `END` on, in an awk after `wc` or `grep -c`, and after a substitution or a variable that holds their output. So `n=$(wc -l); echo $((n - 1))`, which gave a wrong total, is now refused too.
Other forms are still missed, as part of [K17](k17-split-cut-fastq.md).

**Test.** `TestIgnoresHeader`.
