# N853: a reheadered CRAM counted as damaged

**Found by** a model tester of single tasks.

**Symptom.** A CRAM 2.1 file from `samtools reheader` failed its task, although samtools reads every record.

**Cause.** That command writes version 3.0. It adds a CRC to each block, and keeps the container's size, which is then 4 bytes too small for each block.

**Fix.** A container with CRCs may exceed its size by that much. Each CRC is still verified. A file still fails in the rare case that the stated size ends exactly between two blocks.

**Test.** `TestUnusualIntactFilesPass`.
