# N1052: a kill in a subshell misses a new job

**Found by** a model developer, when `TestPassingCommandsBehaveAsInBash` hung on a loaded machine: its `sleep 1000` had survived `(sleep 1000 >/dev/null 2>&1 & kill $!)`.

| 32 runs at a time: jobs that survived | Plain bash | With the checks |
| --- | --- | --- |
| In a subshell | 0 of 4,637 | 58 of 807 |
| After a random short loop | 0 of 4,453 | 10 of 1,844 |
| With `kill -9` | 0 of 4,670 | 0 of 1,823 |
| Outside a subshell | 0 of 6,697 | 0 of 3,416 |

**Cause,** by reading. `_mb_enter` gives each subshell an EXIT trap, so bash catches SIGTERM there. A forked job keeps that handler until it executes its program. The handler only sets a flag, which `execve` discards.

**Open.** No fix has been tried. The trap could be removed around the fork of a killable job, or the tracer could report what the trap does.

**Test.** `TestKnownBugKillInASubshellMissesANewJob` repeats the race until it shows. The case that hung now waits for its job's program before the kill, so it no longer covers this window.
