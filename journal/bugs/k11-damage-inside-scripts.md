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

Cost, in three alternating runs of 200 tasks on one core of a busy machine: `zcat | grep -c` in bash took 9.0, 9.5 and 7.2 ms against 6.6, 6.2 and 4.6. Direct
pipelines did not change. A sandbox without a spare takes 0.4 to 2.2 ms longer. `bgzip` is no longer persistent, since it exits 0 on a file that ends after a
block.

**Status 141.** It passes only if the script's output has lost its reader. The first fix guessed that from the next stage's name, so a stopped script still
passed before awk, and before `sort | head`. A subshell around a piped script now keeps the pipe open and looks. A reader that is gone by then, or within 1 s,
has stopped by itself and needed nothing more. That alone failed every script that *ends* in `zcat | head` under `pipefail`, which version 2 ran correctly. So the
text of an asset or of `bash -c` is parsed, and 141 passes if nothing before its last pipeline can stop reading.

Cost: other scripts that end so still fail, such as one with an earlier `| awk`, or whose last statement is an `if`. A pipeline with such a script before its
last stage needs bash or the interpreter.

**Libraries.** `samtools view | wc -l` in a script gave a short count, and `samtools view -c` exits 0 on a BAM that ends after a block. The runner now looks
for the messages of htslib, Python and Java in the task's stderr. It cannot tell who printed one, so it ignores them once a tested program has failed ([N193](n193-any-test-hid-library-damage.md)).
A monitor around these programs was rejected (reasoned): Python and Java have too many names and paths. Cost: a BAM from an old writer, without the EOF marker, fails.

Still open: library damage whose message is redirected, unknown or ignored as above, and the cases of status 141 in
`n133-stopped-script-not-recognized.md`. Verifying each compressed input beside the task would cover the first, at twice the decompression of every script's task; it was not built.

**Test.** `decompressors_test.go`, `TestStoppedScriptFailsBeforeAnyReader`, `TestScriptThatEndsInHeadPasses`, the scripts in `TestStagesAreEvaluatedSeparately`,
`TestKnownBugLibraryDamageWithoutAMessagePasses` and `TestKnownBugStoppedScriptPassesUnrecognized`.
