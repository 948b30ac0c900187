# N329: a damaged named file was published

**Found by** a model tester, as a lead from reading.

**Symptom.** One byte of a named file changed on the node's disk while a later map of its task ran, or while it waited for the other site. The job succeeded, and published the changed bytes.

**Cause.** The file's first checksum was that of the write that stored it.

**Fix.** The node computes a checksum when the file's command has ended, and discards the attempt if the stored bytes have another. That also covers the large stdout of a piece on the other holder.

**Cost.** One more read of each file. A job with one file of 256 MiB took 2.0 to 2.4 s, and 1.9 to 2.6 before, in three runs each on three cores of a busy machine.

**Limit.** The node does not see a command's writes, so nothing can show damage that precedes its first read.

**Test.** `TestDamagedNamedFileIsNotPublished`.
