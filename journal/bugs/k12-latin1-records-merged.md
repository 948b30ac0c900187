# K12: a reducer merged records in Latin-1

**Found by** the project's own review, and reproduced by a model tester.

**Symptom.** A piece without a last newline merged with the next one if it had a Latin-1 byte, a color code or a form feed. Conversely, a few binary bytes that look like text gain a newline.

**Cause.** Only valid UTF-8 without control characters counted as text.

**Fix.** A piece is text unless it has a NUL byte, or control bytes that neither terminals nor separators use (0x02 to 0x06, 0x10 to 0x19) beside invalid UTF-8 or as a quarter of it.
The NUL alone, which is grep's rule, would have altered 68% of random pieces of 100 bytes; this alters 0.2%.

**Second fix.** That rule still guessed: 36% of random pieces of 16 bytes passed for text. Without `--join`, the task now fails if the unterminated pieces of one stream look partly like text and partly binary,
or if one of under 256 bytes is invalid UTF-8 with several unusual bytes that make up over a quarter of it. So each further binary piece makes a wrong join less likely.

**Cost.** Such jobs need `--join text` or `--join bytes`, also for a short Cyrillic word in an 8-bit encoding. `--reuse` saves their maps.

**Still open.** No fix exists if every piece is also ordinary text: the float32 781.035 is `ABCD`, which must gain a newline. Several reducers read lines, and keep the first rule.

**Tests.** `TestJoinsNeverMergeRecords`, `TestTextDetectorIgnoresWriteBoundaries`, `TestJoinRefusesPiecesThatCouldBeBinary`; `TestKnownBugBinaryThatLooksLikeTextGainsANewline`.
