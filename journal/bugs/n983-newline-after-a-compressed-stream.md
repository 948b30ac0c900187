# N983: cp - called a whole compressed stream with a final newline truncated

**Found by** a model tester of the fix for K10a. It was not released.

**Cause.** The decoders take one further byte for the start of a next stream's header.

**Fix.** The input is also decoded without its final newline, and is stored if that is intact. Dropping the newline is not enough, since it may be the last byte of a checksum.
Teaching each of the five decoders would be cheaper, but changes what jobs report as damage.

**Cost.** A compressed pipe is decoded twice, on two cores. Other trailing bytes that are shorter than a header, such as CRLF, can still be refused.

**Test.** `TestPipeThatEndsInsideACompressedStreamStoresNothing`.
