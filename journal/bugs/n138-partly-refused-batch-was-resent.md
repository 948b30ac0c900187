# N138: a partly refused DeleteObjects was applied twice

**Found by** a model tester of the fix for [K1](k1-resends-without-an-id.md).

**Symptom.** On a healthy cluster, one `s5cmd rm` of two keys deleted one of them twice, and so removed a PUT that was confirmed in between.

**Cause.** One entry looked like the delayed duplicate of another request's, and its 503 made s5cmd send the whole batch again.

**Fix.** The fingerprint covers the batch's list of keys. A refused entry beside a successful one is an error inside the 200. Since s5cmd does not retry that, a batch has the window of 2 s of other programs.

**Cost.** A machine whose clock is behind has to repeat such a command itself.

**Test.** `TestAPI/overtaken_batch`.
