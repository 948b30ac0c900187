# Queued jobs, and limits for each phase

## Problem

A pipeline of four jobs needed a client that stayed alive between them. Every map reserved the memory of the merge,
and one sample that needed more memory cost a `job retry` with a higher limit for all.

## Where a queued job waits (reasoned)

| Option | Why not |
| --- | --- |
| The client waits and then submits | It is what users had. |
| Resolve the plan at once, and only pin later | Buckets, globs, assets and `--reuse` may depend on the predecessor, so there would be two half validations. |
| The specification in the record | It has up to 256 MiB, a mutation 16 MiB, and every scheduler reads all active records every 5 s. |
| **The specification in a hidden object** | Chosen. A scheduler passes it to the function that a gateway uses, so whatever rejects a submission fails the job. |

The record is written first, as `SUBMITTING`, so an interrupted submission leaves no object that nothing names. That makes three
commits for a queued submission. Start, cancellation and failure are each one compare-and-swap from `QUEUED`, so two schedulers may
start a job at once: the loser releases its snapshot. The cleanup of abandoned snapshots raises the record's revision before it
releases one, so a start that stalled for ten minutes cannot commit over a released snapshot.

The periodic scan alone would add 2.5 s to each step of a pipeline. A long poll for each queued job would hold 4,000 calls open, and a list of
successors in the predecessor's record would add a write that races with its end. Instead every scheduler knows all queued jobs, from its scan and from
a message of the gateway, and the one on which a job ends starts the successors.

A named image gets its digest at the submission, because a user who adds the next version expects it not to change jobs that are already submitted.
The default image does not: its copy is deleted when the setting changes, and that would fail every queued job.

## Phases

Leading maps, and the maps after a reduce, are one task. Splitting a task where limits differ would store the intermediate output in both sites.
So a task reserves the largest limits of its phases, and each command runs in a sandbox with its own limits and image. The pool of warm sandboxes is keyed by those.

`--max-memory` returns the task to the scheduler with its new limit, instead of repeating it in place: the larger reservation has to wait its turn, and may
exceed the node. Restricting such a job to nodes that have the maximum would be simpler, but would put all its tasks on a cluster's few large nodes.
A node that is too small says so, and only then does the scheduler choose by memory. The raised limit is not stored, so a successor scheduler starts from the first one again.

`--max-tasks` is the budget of attempts that the task quota already had.

## The input count of an aborted job

A restore can return a job to before its first checkpoint, and drops its pins. The final status then gave the number of results as `input_count`, and `job results`
ended cleanly. Counting at the submission would add a scan of all inputs to every job's latency, and a backup can precede any later write. So the progress records
whether the count is complete, the status shows that, and results and outputs of such a job end in an error.
