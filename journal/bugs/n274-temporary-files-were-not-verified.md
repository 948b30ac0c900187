# N274: a task's temporary files were not verified

**Found by** a model tester of the fix of [N257](n257-input-damaged-after-its-check.md).

**Symptom.** One byte of a `--reduce-files` input, or of the file between two maps, changed on the disk. The job succeeded with a wrong count.

**Cause.** Such bytes were verified at most on their way to the file.

**Fix.** The node computes a checksum as it writes the file, and compares it after the last read. A mismatch discards the attempt. That also covers remote inputs, spilled partitions, pieces, and their outputs on the task's node.

**Cost.** One more read and two checksums of each such file; not measured.

**Test.** `TestDamagedTemporaryFileGivesNoWrongAnswer`.
