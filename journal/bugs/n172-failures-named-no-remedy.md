# N172: failures that version 2 did not have (partly open)

**Found by** a model tester of fixes, who compared jobs with version 2.

**Symptom.** `sh -c 'grep -q X' && ...` fails without a match. So did a binary in a variable whose FIFO had lost its reader. The message gave only the status.

**Cause.** The first is the success rule: the left side of an untested `&&` passes only as a predicate, and a script's status 1 may be a real failure (N28).
The second broke the rule, by which SIGPIPE passes: the binary counted as a script that `pipefail` may have stopped (K11).

**Fix.** In a command that uses `mkfifo`, a binary passes as it does with a `>(...)` argument (N171). The message, the docs and the changelog say how to accept the other statuses.
Cost: in such a command, a stopped script passes behind an unknown binary wrapper in a variable, as it does behind its plain name.

Still open: a real script whose SIGPIPE comes from a pipe other than its stdout. Its status is that of a stopped script, and passing both would give short outputs.

**Test.** `TestLauncherKeepsAPredicate`, `TestBinaryPassesWithSIGPIPEFromAFIFO`, `TestKnownBugScriptFailsWithSIGPIPEFromAFIFO`.
