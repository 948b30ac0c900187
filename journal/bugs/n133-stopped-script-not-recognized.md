# N133: a stopped script passed under other names and redirections

**Found by** a model tester of the fix of K11.

**Symptom.** A script that its own `pipefail` had stopped passed as `tools/count`, behind `eval` or `flock`, with `> >(tee log)` or `>&3`, and as a job of a command with `kill`.
The first rule for complete scripts let a wrapper around such a script pass too.

**Cause.** Only a few names counted as scripts, and any unusual stdout excused status 141.

**Fix.** Every program among the task's files, every name with an expansion and every call that names a `.sh` file counts. For a program that is no script this changes
nothing, as long as its SIGPIPE comes from stdout. The judge follows a duplicated descriptor, and knows the substitutions that read everything.
Cost: such a call before a pipe needs a subshell, and a script that ends in `| head` under `pipefail` fails if it is called through a variable,
or has a `tee` before that `head`.

Still open: a script from `PATH` without `.sh`, and output to a FIFO or to another substitution, whose reader has seen the end before the shell can look.

**Test.** `TestStoppedScriptFailsHoweverItIsCalled`, `TestKnownBugStoppedScriptPassesUnrecognized`.
