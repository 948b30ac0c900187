# N172: failures that version 2 did not have named no remedy

**Found by** a model tester of fixes, who compared jobs with version 2.

**Symptom.** `sh -c 'grep -q X' && ...` fails without a match, and so does a binary in a variable whose FIFO has lost its reader. The message gave only the status.

**Cause.** Both are intended: a script's status 1 or 141 may be a real failure (N28, K11).

**Fix.** The message and the changelog say how to accept the status. No cost.

**Test.** `TestLauncherKeepsAPredicate`, `TestBinaryPassesWithSIGPIPEFromASubstitution`.
