# K11: a script hid a truncated input

**Found by** a model that compared the docs with `run --help`, which said "at any depth".

**Symptom.** `zcat | wc -l` succeeded with a short count inside a script, `bash -c`, `eval`, `source` or a trap. And a script that its own `set -eo pipefail`
stopped at `zcat | head -1` passed with status 141.

**Cause.** The checks are inserted into the command's text, and see no other.

**Fix.** A mount covers each of the node's decompressors with `monitor.bash`, which runs it, relays its stderr and records a message of damage. The command's
checks add records for the damage that they test, by process ancestry and time. The runner starts the originals, since it sees their status, and the interpreter
leaves every failed decompressor to bash. The help now states this rule.

| Option | Why not (reasoned, not built) |
| --- | --- |
| Rewrite scripts too, or export `pipefail` | A script that ignores a failed `rm` would fail, and `sh`, awk and `tar` remain |
| Wrappers first on `PATH` | `/bin/gzip` and a script's own `PATH` avoid them |
| A seccomp notification at a non-zero exit | Free on success, but gzip has status 1 for a missing file and for plain text too, as in `zcat f \|\| cat f` |
| This binary as the monitor | It takes 14 ms to start, and several threads of the task's 1,024 |

The first monitor read the messages from a process substitution, and under load bash's `wait` once gave 255 for it. With a pipeline, 7,500 calls had the right status. But 2 of 1,500
signals in a monitor's first 10 ms missed the decompressor, as SIGKILL always does, so the runner kills one that has lost its monitor.

A script's status 141 now passes only if its output may have lost its reader. A script that ends in `zcat | head` under `pipefail` therefore fails, as it does
in plain bash: nothing tells it from one that stopped there.

Cost, in three alternating runs of 200 tasks on one core of a busy machine: `zcat | grep -c` in bash took 9.0, 9.5 and 7.2 ms against 6.6, 6.2 and 4.6. Direct
pipelines did not change. A sandbox without a spare takes 0.4 to 2.2 ms longer. `bgzip` is no longer persistent, since it exits 0 on a file that ends after a
block.

Still open: status 141 of a script passes before a stage that may stop reading, such as awk, since the shell cannot see whether it did. Damage that a library or
a user's own binary finds inside a script is not seen.

**Test.** `decompressors_test.go`, the scripts in `TestStagesAreEvaluatedSeparately`, and `TestKnownBugStoppedScriptPassesBeforeAnUnknownReader`.
