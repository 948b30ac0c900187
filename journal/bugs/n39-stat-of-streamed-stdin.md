# N39: `stat -c %s -` printed 0

**Found by** a model tester of single tasks.

**Symptom.** It did so for an input of 16 MiB or more that was not cached.

**Cause.** `stat` was listed as leaving stdin alone, so stdin became a pipe.

**Fix.** It is off that list, and so is `date -f`. Cost: such a command waits for the verification of its whole input.

**Test.** `TestReadsStdinOnce`.
