# N1018: a newline hid the truncation of a compressed stream

**Found by** a model tester of the fix of [N983](n983-newline-after-a-compressed-stream.md), as a lead.

**Symptom.** `cp -` stored gzip that lacked its last byte if a newline followed, as after `{ gzip <f; echo; }`.

**Cause.** The newline took the place of the missing byte, so the whole input was corrupt and not truncated. Only the input without it was truncated, and that result merely had to confirm the first.

**Fix.** The input is refused if both readings are damaged, and either is truncated. Other text after a cut still looks like corruption, which `cp -` stores.

**Test.** `TestPipeThatEndsInsideACompressedStreamStoresNothing`.
