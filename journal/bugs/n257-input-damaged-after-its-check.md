# N257: a task read damage that followed its input's verification

**Found by** a model tester of jobs.

**Symptom.** One copy of a cached input was truncated or changed a second after its task began. The job succeeded with 515,873 of 600,000 lines.

**Cause.** A cached block counted as read, and was verified at once and never again.

**Fix.** The node verifies the whole file after the command has ended. The first pass stays: it stops a long task early, and sees a bad read that the disk does not repeat.
Skipping the second pass for an unchanged file was rejected, because a page that is evicted and read again leaves no trace.

**Cost.** `wc -l` over a cached GiB took 0.68 to 0.99 s instead of 0.52 to 0.82, and `md5sum` 2.97 to 3.92 instead of 2.72 to 3.37, in ten runs each on four cores of a busy machine. The part of an input that exceeds the page cache is read from the disk twice.

**Limit.** Damage that appears after the first pass and vanishes before the second is not seen.

**Test.** `TestCopyThatIsDamagedDuringItsTaskGivesNoWrongAnswer`.
