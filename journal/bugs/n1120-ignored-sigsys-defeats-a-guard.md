# N1120: an ignored SIGSYS defeated the guard of mawk

**Found by** a model tester of fixes, as a lead from reading.

**Symptom.** After `trap '' SYS`, an image's inexact `awk` printed nothing and exited with 0, and the task succeeded. The guard of a broken link did the same.

**Cause.** A guard ended with `kill -SYS $$`. A shell cannot reset a signal that was ignored at its start, so the script ended with the status of `kill`.

**Fix.** A guard first writes a record, which fails the task whatever becomes of the signal.

**Test.** `TestInexactMawkOfAnImageFailsOnlyTheTasksThatStartAwk`.
