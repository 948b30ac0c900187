# N298: a FIFO from `mknod` was not recognized

**Found by** a model developer, who compared jobs with version 2.

**Symptom.** `mknod p p; $SAMTOOLS view -o p FILE & head p` failed with status 141. A script that such a FIFO had stopped before its last pipeline passed.

**Cause.** The three rules for SIGPIPE from a FIFO knew only `mkfifo`.

**Fix.** They share one function, which knows both programs. Cost: the exceptions of K11 for a FIFO now apply to both.

**Test.** `TestFIFOFromMknodCountsAsOneFromMkfifo`.
