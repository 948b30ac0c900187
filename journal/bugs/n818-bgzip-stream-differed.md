# N818: the stream of bgzip differed from the program

**Found by** a model tester of single tasks.

**Symptom.** `bgzip -dc A B` decoded both files from 32 KiB on, where htslib 1.16 decodes only A. `bgzip -d -` succeeded where the program fails.

**Cause.** One parser served gzip, pigz and bgzip, and no test compared its operands with the programs. The other filters have such a test; 1,500 calls of each showed no difference.

**Fix.** The stream declines several operands and `-` for bgzip. The new test found that pigz takes `-` for a name after `--`, which is declined too.

**Test.** `TestDecompressionsEqualThePrograms`.
