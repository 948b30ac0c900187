# A result counts only if its node was healthy

Covers [N346](bugs/n346-attempt-on-a-failed-disk-counts.md), [N333](bugs/n333-full-disk-gave-empty-files.md), [N266](bugs/n266-asset-damaged-during-a-job.md) and [N345](bugs/n345-reducer-returns-to-a-full-node.md).

## Problem

Many programs ignore a failed write, and none checks its reference files. A task therefore exits with 0 after its node's ext4 has shut down, after the disk
was full for a moment, or after a cached asset has lost a byte. Version 3 looked for each of these only now and then, and counted whatever ended in between.
Eight places could decide or change a result, so each new check also had to guess what the others had done.

## One decision

`result.Decide` takes everything that was observed, and returns a failure, a success or a discarded attempt. Its order is the only rule: a cause precedes its effects, and
a fault of the system precedes what a command did under it. Writing that order down changed one case. An output over its quota used to fail the task even if the input then failed its checksum; now that attempt is discarded.

## The scratch file system

The probe runs at each check of the watchdog and at the end, but only for a task that has started a process or written a file. Times are from a 32-core guest at a load average of 44, three runs each.

| Probe | µs | Failed ext4 | No inode, or a disk quota |
| --- | --- | --- | --- |
| `fstatfs`, as in version 3 | 1.8 to 1.9 | Missed | Inodes only |
| `futimens` | 6.1 to 6.3 | Seen | Missed |
| An unnamed file with one byte (chosen) | 36 to 44 | Seen | Seen |
| `syncfs`, which also reports failed write-back | Not timed | Seen | Missed |

The chosen probe does what the task did, and so needs no list of causes. It adds under 1% to a task in a real bash, and nothing to the filters. `syncfs` would flush the whole store for each task.

That 1% was wrong at thousands of tasks a second. ext4 without a journal avoids inodes that were deleted in the last seconds, and searches past each of them, so the cost grows with the rate.
On 32 cores that search was 6% of the whole machine in the `bash` job. Tasks that are too slow for a batch each probed, and the probes made them slower.
On ext4 whose quotas are all off (`Q_GETFMT`), `fstatfs` and `futimens` together see every column of the table, so they now replace the probe at a task's end, unless space or inodes are low.
The watchdog's checks, and every other file system, still create the file. [task-costs.md](task-costs.md) has the gain.

The kernel counts no failed writes, so a disk that is full only between two checks cannot be seen. A margin replaces the observation: an attempt is discarded below half of the store's reserve, which is 2 GiB on a large disk.
Another program would have to take that much and free it again within 100 ms. That is now a stated assumption.

**A faulty node takes no tasks.** Discarding alone makes such a node the least loaded, so it attracts every task without a holder. Two designs were considered:

| Design | Result |
| --- | --- |
| The agent refuses the session, as a dead node would | Rejected before it was built: lost sessions count no attempts, so a task that fills the disk by itself would run for ever |
| Each response names the fault, and the scheduler suspends the node until a probe has none | Chosen. The outcomes still arrive and count. If no node is left, the job waits and `waiting` has the fault |

A fault that no probe sees still discards attempts, so a task also avoids the node of its last discarded one.

## Shared files

| Design | Cost | Covers |
| --- | --- | --- |
| Verify after every task | 400 short tasks with a 128 MiB asset took 2.4 to 2.6 s instead of 0.4 to 0.7 | All tasks |
| Verify now and then, as in version 3 | A twentieth of a core | Not the tasks in between |
| Hold each result until a verification that began after its task (chosen) | A twentieth of a core, and one verification after the job's last task on each node | All tasks |

A held attempt has stored its output and freed its slot. It does not count as storing either: that bound is the node's, and one job with a large asset would have paused the others.
The pause between verifications ends when the job has no running task on the node, so a short job never waits it out.

## What failed

The test of N346 first remounted a tmpfs read-only, which needs no root. That gets EBUSY, because the runner's log is open. The old test's seccomp filter failed one kind of `open` only, which no real disk does.
The test now shuts down a real ext4 on a loop device, and is skipped without root. It fails without the probe.
