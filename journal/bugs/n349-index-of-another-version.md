# N349: an index of another version passed

**Found by** a model tester; [the first fix](n354-output-links-and-stale-files.md) restored the programs' own warning.

**Symptom.** A task read a replaced BAM with its old index, and succeeded.

**Cause.** Nothing compared the two.

**Fix.** An index that a job has made names its input's version in its provenance, or its sibling's attempt. Another version fails the task, even with equal bytes. Only htslib's index suffixes count, since a mate or a checksum may outlast its input.

**Second fix,** for any index, whoever wrote it. Times prove nothing, because a recursive upload usually finishes the index first. But an index names offsets, and the data shows whether they fit.
Before a task's commands, `indexcheck` reads each index that lies beside its data, and then the data in three or four places. A submission does so for its assets.

| Index | Expected at its offsets |
| --- | --- |
| `.bai`, `.csi`, `.tbi`, `.gzi` | The start of a BGZF block. The end of the last chunk is always among them, since it moves with any change of a compressed size before it |
| `.crai` | A container with the line's reference ID |
| `.fai` | The sequence's name on the line before, and no base after its end |

| Rejected | Why |
| --- | --- |
| Every offset | A random read for each of 100,000 chunks |
| The task's own files | They are verified only afterwards, so a damaged copy would fail the task as a mismatch. A streamed input has no file |
| Fail an index that cannot be parsed, or truncated data | The program reports the first. The second has its own rule, under which a command may test for it |
| All indexes among the assets | Thousands would exceed the submission's timeout. It checks 64 MiB, and at most 64 |

**Cost.** A task with an index reads it twice, and makes up to seven small reads. On real processes, 2,000 tasks of `true` with a small BAM took 3.0 to 4.1 s of CPU time with the check, and 1.4 to 2.1 s without. Other tasks pay a look at their sidecars' suffixes.

**Open.** Data whose examined offsets have stayed passes: appended sequences or blocks, a CRAM of one container, or a compressed FASTA without its `.gzi`.

**Tests.** `TestIndexOfAnotherVersionFailsItsInput`; `TestIndexFitsOnlyItsOwnData`, with files of samtools and tabix; `TestUploadedIndexOfOtherDataFailsItsTask`; and `TestKnownBugUploadedIndexWithTheSameOffsetsOutlastsItsData`.
