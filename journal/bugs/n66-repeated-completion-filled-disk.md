# N66: a repeated completion filled the disk

**Found by** a model tester of stored bytes.

**Symptom.** After a 412 and a second completion, an object of 320 MiB used 516 MiB of a 600 MiB disk, and no job could open it.

**Cause.** The first completion had closed the upload's file and made it read-only. The second listed its parts for a rewrite, which cannot free a read-only file as it advances.

**Fix.** A completion with the same bytes links the finished file again. The file becomes read-only only when a task opens it, so the rewrite for a second completion with other parts frees it as it advances.

**Test.** `TestRepeatedCompletionLinksTheAssembly` and `TestConsolidationFreesTheAssemblyAsItAdvances`.
