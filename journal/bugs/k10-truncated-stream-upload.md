# K10: a dead producer's output replaces a good object (partly fixed)

**Found by** a model review of the clients.

**Symptom.** `producer | mobula cp - s3://...` stores a truncated object if the producer dies. `s5cmd sync --delete` deletes local files when a listing gets 503.

**Cause.** A pipe ends in the same way after success and failure, and only the producer's parent gets its exit status. s5cmd takes a failed listing for an empty one.

**Partial fix.** If the key holds a nonempty object, `cp -` refuses to replace it with truncated gzip, or BGZF without its EOF marker.
That covers a dying `gzip`, `bgzip` or `samtools`. It costs a HEAD for each `cp -`, and the decompression of a replacing stream on one core.
A new key accepts any bytes.

**Tried and removed.** Refusing an empty stream too would catch a producer that fails before its first byte, but it refused valid uploads, one of them in the tests: an empty result is a result.

**No complete fix exists** in Mobula. Truncated text is also complete text, and a compressor behind the dead stage writes intact gzip. Finding the writer through `/proc` races with its exit,
and misses earlier stages of the pipeline. For s5cmd, a gateway that cannot list has no other truthful reply than an error.

**Tests.** `TestTruncatedStreamReplacesNoObject`, and `TestKnownBugK10DeadProducerReplacesObject` for the rest.

This describes version 3. [Version 4](../client-data-loss.md) replaces it.
