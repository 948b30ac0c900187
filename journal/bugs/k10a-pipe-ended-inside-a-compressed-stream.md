# K10a: a pipe that ended inside a compressed stream was stored (partly fixed)

**Found by** a model review of the known bugs. Version 3 [refused it](k10-truncated-stream-upload.md) for a replacement, and version 4 had dropped the check.

**Symptom.** `gzip <reads | mobula cp - URL` stored truncated gzip, with exit status 0, if gzip died.

**Cause.** A pipe ends in the same way after success and failure.

**Fix.** The bytes also go through the decoders that check a task's inputs, and a truncation cancels the commit, also for a new key. Other damage passes, because a dead producer does not cause it. `put URL -- cat` stores any bytes.

**Cost.** Decoding on one core. For 189 MB of gzip with 561 MB of FASTQ, in three alternating runs on a busy machine, the client's CPU time went from 1.1, 1.2 and 1.2 s to 2.3, 1.9 and 2.4 s. Uncompressed data is not decoded.

**Still open.** Truncated text is also complete text, and a compressor behind a dead stage ends its stream properly. No reader of a pipe can tell. A pipe that ends within a format's magic bytes, which for pzstd follow a skippable frame of 12, also passes; [an empty one](n1240-empty-pipe-replaced-a-compressed-file.md) is refused by its key's suffix.

**Tests.** `TestPipeThatEndsInsideACompressedStreamStoresNothing`, and `TestKnownBugDeadProducerOfTextReplacesAnObject` for the rest.
