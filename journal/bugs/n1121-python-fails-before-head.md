# N1121: Python and R fail before `head` (open)

**Found by** a model developer, who ran about 130 commands of genomics users as tasks and in plain bash.

**Symptom.** `python3 script.py | head` failed its task with `BrokenPipeError`, once the output exceeded the pipe. So did `Rscript`, and `xargs cat | head` with status 125.

**Cause.** Only the status 141 counted as a stop by SIGPIPE. These interpreters turn the signal into an error, and a wrapper reports its child's end with a status of its own.

**Tried and undone** (4de21693). The tracer sees SIGPIPE even if it is ignored. A failure passes if the process got it while its stdout had no reader, and has then only shut down: it is Python, R or Node.js, has used at most 1 s of CPU time, and has forked nothing but R's `rm`.
A wrapper passes if its last child has ended so, or by SIGPIPE, at the same pipe, and no other child has failed. Crashes and damaged inputs count as before.

The shell knows only statuses. So the first such exit creates a marker file, after which `_mb_check` leaves the verdict on a failed program to the runner. Every other task stops at its failure as before.

| Option (none was built) | Why not |
| --- | --- |
| Pass any failure of a stage whose reader has gone | It would hide a real failure that merely comes later than `head` |
| Pass any failure after a SIGPIPE (the first version) | A JVM, or Python's `logging`, goes on after EPIPE, and may fail for another reason an hour later |
| Replace the status with 141 | `PIPESTATUS` would differ from bash's, and it needs a stop at each system call |

**Why it was undone.** A model tester of that fix got three wrong answers (N1163):

- `python3 count.py 2>&1 | head -1` passed in 26 of 30 tasks after a `JSONDecodeError`. The SIGPIPE came from printing the traceback, so it was the failure's effect, not its cause.
- `xargs` stopped at a child's SIGPIPE from another pipe, skipped two of three items, and passed.
- A wrapper that worked for 3 s after its child's SIGPIPE, and then failed, passed.

Comparing the descriptors and bounding a wrapper's CPU time would close these three, but the rule would still guess a failure's cause from its timing. What is not proven counts against the task.

**Tests.** `TestKnownBugProgramThatFailsAtAClosedStdoutFailsItsTask`, `TestSIGPIPEExcusesNoOtherFailure`.

## The other differences of that comparison

| Command | Why it fails as a task |
| --- | --- |
| `let n++` at 0 | A bug: [N1122](n1122-let-fails-at-zero.md) |
| `n=$(expr 4 - 4)`, `diff a b \| wc -l`, `read -d ''`, `xargs grep` without a match, `bwa 2>&1 \| grep Version` | The success rule: an untested status other than 0 |
| `ionice -c2`, `ulimit -c unlimited`, `script` | The sandbox's limits |
| conda-forge's `parallel --pipe` | Its Perl 5.44 aborts in `free`, in plain bash too, and a crash fails a task |
