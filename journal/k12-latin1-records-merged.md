# K12: a reducer merged records in Latin-1

**Found by** the project's own review, and reproduced by a model tester.

**Symptom.** A piece without a last newline merged with the next one if it had a Latin-1 byte, a color code or a form feed. Conversely, a few binary bytes that look like text gain a newline.

**Cause.** Only valid UTF-8 without control characters counted as text.

**Fix.** A piece is text unless it has a NUL byte, or control bytes that neither terminals nor separators use (0x02 to 0x06, 0x10 to 0x19) beside invalid UTF-8 or as a quarter of it.
The NUL alone, which is grep's rule, would have altered 68% of random pieces of 100 bytes; this alters 0.2%.

**Still open.** No rule over the bytes can tell the float32 `db 0f 49 40` from four Latin-1 characters, so very short binary pieces need `--join bytes`. More of them pass for text than before: 36% of random pieces of 16 bytes.

**Tests.** `TestJoinsNeverMergeRecords`, `TestTextDetectorIgnoresWriteBoundaries`; `TestKnownBugBinaryThatLooksLikeTextGainsANewline`.
