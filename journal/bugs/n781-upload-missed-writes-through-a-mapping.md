# N781: an upload stored a state that its file never had

**Found by** a model tester of the clients.

**Symptom.** A file that a program updated through a shared mapping was stored with an old start and a new end.

**Cause.** Only the size and the modification time were compared, and a write to a dirty page changes neither.

**Fix.** `Upload` reads all parts again before the completion, and compares their checksums. Two equal passes show that the file had those bytes between them, unless a change was undone.
A small file is read twice too. A file of one part already was, for its checksum and its request. An `fsync` first would make the next write visible on some file systems, but not on tmpfs.

**Cost.** One more read of the file, from the disk if it exceeds the page cache. For 500 MiB in the cache, in three alternating runs on a busy machine, the client's CPU time went from 0.77, 1.04 and 1.01 s to 1.02, 1.10 and 1.17 s.

**Test.** `TestSourceThatChangesAfterItsReadCommitsNothing`.
