# N854: bzip2 with one trailing zero counted as damaged

**Found by** a model that reviewed the code.

**Symptom.** Exactly one zero byte after a bzip2 stream failed the task as a truncation.

**Cause.** Go's decoder reads two bytes for the next stream's magic number, and reports a lone one as an unexpected end.

**Fix.** That error passes if the last byte is zero, and follows a stream's end magic and checksum.

**Tests.** `TestUnusualIntactFilesPass`, `TestEveryTruncationIsFound`.
