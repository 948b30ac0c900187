# N1203, N1204: a gateway's fast clock mixed a download, and its suspend backdated a write

**Found by** a model tester of the core, on real processes. Both are gaps in the fix of [N869](n869-dates-followed-one-wrong-clock.md).

| ID | Trigger | Symptom | Cause |
| --- | --- | --- | --- |
| N1203 | A gateway is two hours ahead, and a multipart object is overwritten during rclone's download | rclone exited with 0, with ranges of two versions | The version's age was counted by the local clock, so it seemed too old to need an MD5 |
| N1204 | A gateway's machine is suspended for 10 s | A PUT in the next 2 s was dated before its predecessor, so `If-Modified-Since` gave 304 | The bounds advanced with Go's monotonic clock, which stops in a suspend, and so moved a right clock back |

**Fix.** The age uses the corrected clock. The bounds, and the round trips of a reading, use `CLOCK_BOOTTIME`, as leases do.

The review for [N1056](n1056-wrong-clock-at-a-start.md) had seen the first and wrongly taken it for a cache's heuristic. So a test now looks for such comparisons in the source.

**Cost.** Reading the boot clock each time took 408 ns against 51 for the local time, three times in a PUT. So it is read only if the local time is outside the bounds by the monotonic clock, as it is after a suspend.

**Tests.** `TestBoundsAdvanceDuringASuspend` and `TestNodesTakeNoDateFromTheLocalClock`. The tester's scripts pass.
