# K16: an output depended on the page cache

**Found by** a model that read the docs and the journal for admitted faults.

**Symptom.** A compressing `gzip` stores the time of a file but not of a pipe, and the lines that grep prints before a NUL byte depend on the sizes of its
reads.

**Cause.** Both counted as treating files and pipes alike, and an uncached large input is a pipe.

**Fix.** A compressor gets a pipe only with `-d`, and grep only with `-a`, `-c`, `-l`, `-L` or `-q`. Cost: `grep -m1 X` and `grep X | head` on an uncached large
input now have all of it read and verified; `grep -a` keeps the early end.

**Test.** `TestReadsStdinOnce`.
