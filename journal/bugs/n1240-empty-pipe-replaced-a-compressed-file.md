# N1240: an empty pipe replaced a compressed file

**Found by** a model tester of the clients, as a lead.

**Symptom.** `bgzip -c absent | mobula cp --overwrite - s3://b/x.gz` replaced the intact object with no bytes, and exited with 0.

**Cause.** [K10a](k10a-pipe-ended-inside-a-compressed-stream.md)'s check knows a format by its first bytes. A producer that fails at its start, as most do, writes none.

**Fix.** An empty pipe is refused if the key has the suffix of a compressed format, in which no file is empty. A task's inputs and named files already had that rule, and the three share one list. No cost.

**Option that was not taken.** Refusing every empty pipe [was tried before](k10-truncated-stream-upload.md): an empty text is a result. That case remains part of K10a.

**Test.** `TestEmptyPipeIsNoCompressedFile`.
