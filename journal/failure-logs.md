# The logs of failed tasks

## Problem

A failed task kept the last 4 KiB of its stderr and nothing of its stdout. A Java stack trace or a progress meter had often pushed the cause out.

## Where they lie (reasoned)

| Option | Why not |
| --- | --- |
| On the task's node | A node that is in trouble is the one whose logs are needed. |
| In the result row | 2 MiB for each failure would pass through Raft and five replicas, and every scan of results. |
| As the task's output blob | A final stage links that at a visible key. |
| **A hidden object, written before the result leaves the node** | Chosen. It costs one write in both sites, during which the task holds no slot. |

A task with up to 4 KiB of stderr and 1 KiB of stdout stores nothing beyond its row. That is the usual case of a million tasks that fail alike.

## Capture

The runner keeps its 128 KiB buffer, and moves what that drops to a head and a ring, which are allocated only then. It sends them with every reply that has
more than 4 KiB, because the node may still fail a task that read a damaged input. The log file in the scratch directory was the other candidate, but a full disk loses it. It remains
the fallback when the memory limit has killed the runner itself; such a task keeps only the last 64 KiB.
The node copies stdout to a pooled buffer as it passes: one copy of each byte for all tasks, and no allocation.

## Bounds

A million logs of 2 MiB are 2 TB. A budget that the scheduler keeps would be exact, but needs a message and lags by a round of tasks. Instead each node stores its share of 4 GiB
for a job, and at least 64 MiB. A log counts as at least 16 KiB, which also bounds the commits. The count is in memory, so a restarted node has its share again.
A result beyond the budget says so in `log_error`.

Logs count as intermediate bytes of the submitter. They cannot be computed again, so a quota or a full cluster evicts them only after all other hidden objects of ended jobs.
