# N246: a restart forgot the known damage of a large copy

**Found by** a model tester of the operator's tools.

**Symptom.** A node of over 8 GiB restarted before it had repaired a copy. The status became `healthy` and fsck clean, and the copy stayed damaged until the next scrub.

**Cause.** Only small copies kept their flag on disk.

**Fix.** An empty `.corrupt` file beside the copy restores the flag at a start, so the reconciliation repairs it. The start also verifies such copies,
and clears the flag of those that only a passing fault of the disk had hidden.

**Cost.** One sync of the directory for each damaged copy, and one read of it at each start. A disk that cannot create the file still forgets.

**Test.** `TestRestartKeepsTheCorruptionOfALargeCopyUntilItVerifies`.
