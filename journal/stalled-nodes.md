# One stalled node at the end of a short job

**Problem.** On 144 storage nodes beside 15,000 writes a second, 90% of the nodes had ended a job of 200,000 short tasks after about 500 ms. In half of the jobs one node, whose vCPU the hypervisor withheld for 200 to 700 ms,
reported after 870 to 1,300 ms, and every shard's last commit waited for it.

Idle holders already shared a late node's queue, but only until the loads were level. That left it its last task for 300 ms, and each task that it had reported as started until the session's timeout of 2 s.

## Options

| Option | |
| --- | --- |
| A shorter timeout of the session | It drops all of a node's attempts and retained results, and fails under overload: see [N836](bugs/n836-heartbeats-of-many-jobs.md) |
| Probe a late node, and repeat its tasks if the probe is late too | It tells a stall from a long task, and adds a round trip and a second timeout to each stall (reasoned) |
| A limit from the longest task so far | One stall makes that 700 ms (reasoned) |
| **Repeat all tasks of an overdue node, at the stage's end only** | Chosen |

A node is overdue 35 ms after it should have reported, at the stage's mean duration. The stage ends once it has 16 results for each missing one, which bounds the repeated work, and the job then ticks every 10 ms.
The second node must have no pending task, and must not be overdue itself, so a stall of the scheduler repeats nothing.

`TestStalledNodeDoesNotDelayShortJob` pauses one of 100 nodes for good, at eleven moments of a job of 20,000 tasks of 10 ms. Its time is simulated.

| | No stall, ms | Before | After |
| --- | --- | --- | --- |
| Stored inputs | 350 | 470 once, otherwise 2,090 to 2,350 | 370 to 420 |
| Inline inputs | 300 | 370 once, otherwise 2,090 to 2,290 | 330 to 370 |

Without a stall both made the same number of assignments. In `TestLargeJob`, with 476 unmodified nodes and 200,000 tasks, a stall of 700 ms from 60 or 100 ms into the job gave 291 and 306 ms, against 288 without one.
About 240 tasks ran twice.

A task's duration leaves out the store of its output, so such nodes look late. Allowing them 50 ms more took the repeated tasks with a file from 14, 22 and 23% to 14, 18 and 18% at 105 tasks a node,
most of which come from the simulation's first duration, and from at most 1.6% to none at 210. It would delay each stalled job as much, and was dropped.

**Cost.** Among short tasks, one that takes over 35 ms and four times its expected duration gets its second attempt then, and not after 5 s.

## A stalled metadata host

A shard's inputs came in 13 serial pages, and a page that may wait for credit was hedged only after 2.3 s. Later pages now have 2,048 inputs, which makes seven.
Each is also asked of a second replica after four times the duration of the previous one, and at least 50 ms. Pages that all wait for credit therefore cause no hedges, and the router's budget bounds the rest.
Neither change was timed by itself. Pages of 4,096 would exceed the size that the transport compresses, and hold a core for 12 ms.
