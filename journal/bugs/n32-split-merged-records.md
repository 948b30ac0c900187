# N32: `--split` merged the outputs of adjacent pieces

**Found by** a model tester of the life of a job.

**Symptom.** A map that printed its count without a newline gave 359853413329882 for 100,000 lines, and the job succeeded.

**Cause.** The pieces' outputs were appended unchanged. The newline rule saw only the end of the input's whole output.

**Fix.** Text without a last newline gains one before the next non-empty output, whether or not a reduce follows. `--join bytes` turns that off, and is part of a split job's map digest.
Split results of format version 2 are never reused.

**Cost.** A map such as `tr -d '\n'` needs `--join bytes` for its former output. An output without a last newline is scanned once.

**Test.** `TestJoinsNeverMergeRecords`.
