# N342: a monitor that cannot fork records nothing (open)

**Found by** a model tester of fixes.

**Symptom.** After `ulimit -u 8`, `zstdgrep -c` printed 0 for 3,000 matches and succeeded. So does version 2, where zstd cannot start its threads.

**Cause.** The monitor's bash ends when `fork` fails, before any record, and `zstdgrep` ignores that status. The sandbox's own limit of 1,024 processes fails the task instead: runs with 1,010, 1,018 and 1,030 others gave the right count or that failure.

**Fix.** None was tried.

**Test.** `TestKnownBugMonitorThatCannotForkRecordsNothing`.
