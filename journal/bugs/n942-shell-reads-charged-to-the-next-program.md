# N942: what the shell had read counted for its next program

**Found by** a model tester of single tasks, once.

**Symptom.** `mapfile lines; tool || echo failed` succeeded on a truncated stdin.

**Cause.** `mapfile` moves the offset without a stop. A new program's cursor started where the shared offset had last been seen, so the tested program counted as the reader.

**Fix.** At each `execve`, the progress so far is recorded for the last program that has started with that descriptor.

**Test.** `TestUnrelatedTestHidesNoDamage`.
