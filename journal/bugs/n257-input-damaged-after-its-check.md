# N257: a task read damage that followed its input's verification

**Found by** a model tester of jobs.

**Symptom.** One copy of a cached input was truncated or changed a second after its task began. The job succeeded with 515,873 of 600,000 lines.

**Cause.** A cached block counted as read, and was verified at once and never again.

**Fix.** The node verifies the whole file after the command has ended. The first pass stays: it stops a long task early, and sees a bad read that the disk does not repeat.
Skipping the second pass for an unchanged file was rejected, because a page that is evicted and read again leaves no trace.

**Cost.** `wc -l` over a cached GiB took 0.68 to 0.99 s instead of 0.52 to 0.82, and `md5sum` 2.97 to 3.92 instead of 2.72 to 3.37, in ten runs each on four cores of a busy machine. The part of an input that exceeds the page cache is read from the disk twice.

**Limit.** Damage that the task reads, and that vanishes before the next pass, is not seen. A task under 250 ms, and its files after the first eight, have only the second pass.
The task and the verification read one page cache, so a disk's transient fault is seen unless the page is evicted in between. These options were reasoned about, and none was built:

| Option | Why not |
| --- | --- |
| Lock the pages from the task's read to their check | A file may exceed the memory, and an ordinary user may lock 8 MiB. Small files are the ones that stay cached anyway |
| Run the task again if `cachestat` shows an eviction | Every task on a file beyond the memory would run for ever, and a refault erases the trace |
| Pipe each input through the verification | Programs seek and map their inputs |
| A checksum in the runner's streams | Gzip has its own there. It would add only a plain `grep`, `wc` or digest |
| fs-verity, dm-verity or FUSE | They check each read, but need a feature of the file system or root, or pass every byte through the node |

`TestKnownBugTransientDamageOfAnInputPasses` shows the case. It once failed in CI because the bug did not show: the node's first scrub, which begins a second after its start, had corrected the damage before the task read it.
A pause of 5 s after the damage gave that failure in 3 of 3 runs, and none with maintenance disabled, as the test now has it.

**Test.** `TestCopyThatIsDamagedDuringItsTaskGivesNoWrongAnswer`.
