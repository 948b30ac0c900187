# N799: a discarded stage that forked nothing hid a crash

**Found by** a model tester of single tasks.

**Symptom.** `./count.sh; $HOOK || true` succeeded with 300 of 1,000 rows after a segmentation fault in the script. So did `eval`, `source`, an imported function, an alias, and the last stage under `lastpipe`.

**Cause.** A `tested` or `discarded` record applied to the shell's last child if the statuses were equal. That child was the previous statement's.

**Fix.** A `started` record precedes each such pipeline. The last child counts only if the shell has forked as many children since then as the pipeline has stages.
Asking `type -t` afterwards was rejected: `eval ./tool || echo failed` would fail. So was comparing times, which depends on the clock.

**Cost.** One function call and one write to the FIFO for each tested program. The `bash` command, with all of these fixes, took 2.79, 3.27 and 3.25 ms of CPU time for each task against 3.37, 3.15 and 3.13 before
(`BenchmarkTasks/bash/cgroups`, 1,500 tasks, alternating, on a shared machine), which is within the noise.

**Tests.** `TestCrashFailsTheTaskAtAnyDepth`, `TestTestedCrashPasses`. `TestVerdictsMatchTheSuccessRule` finds this bug and N800 in 4 of its 12 commands on version 4, and nothing in over 300 commands since.
