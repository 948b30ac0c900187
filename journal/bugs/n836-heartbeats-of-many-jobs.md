# N836: the heartbeats of thousands of jobs overloaded the nodes

**Found by** a model tester of the limits.

**Symptom.** 2,800 jobs of three tasks started together. Without a fault their tasks were placed again tens of thousands of times, and another user's job waited for 45 s.

**Causes.** Each grew with the number of waiting jobs, and the first also with the overload.

1. Each session had its own heartbeat every 500 ms and its own timeout of 2 s. A node that answered thousands of others still lost a session, whose tasks went to other nodes with new sessions and plans.
2. Each request with an assignment or a revocation, and each end of a job, made the agent visit all jobs. That was 77% of a storage node's profile once the first cause was gone.
3. Each job offered its queued tasks to the nodes that looked idle to it, and repeated that 2 s after each refusal.
4. Each job ticked ten times a second, and cloned and compared its record once a second.

**Fix.**

1. An agent holds the request of a job that only waits for up to 10 s. Every 500 ms it answers one such request of each scheduler, and any that has news. A session times out once the node has answered
   no job of its scheduler for 2 s, or not that session for a minute.
2. With over 64 jobs on a node, messages share one admission in 25 µs for each job.
3. The pause after a refusal doubles up to 30 s.
4. A job without a result in the last second ticks after 250 µs for each job of its scheduler, between 100 and 500 ms. An unchanged progress is not compared with the record.

| Option for the heartbeat | |
| --- | --- |
| A method of its own | A second failure detector, which version 4 would not answer (reasoned) |
| The transport's pings | They prove the connection and not the agent (reasoned) |
| Answer the oldest held request | After a scheduler's restart, thousands of those belong to a closed connection |
| **Answer the newest** | Chosen. A flag in the request enables it, so both mixtures with version 4 keep a heartbeat for each job |

The reproduction on four cores, over about 50 s. Runs marked * shared those cores with a compiler or a profiler.

| | Tasks placed again | Tasks ended | The other user's slowest job, s |
| --- | --- | --- | --- |
| Before* | 77,774 | 845 | 45 |
| With 1 and the ticks of 4 | 0; 0* | 2,386; 2,171* | 38; 11* |
| With all | 0; 0* | 2,578; 1,826* | 9; 19* |

The other user's tasks now start at once. They are slow because tasks have the lowest priority, and the cores are full of the 2,800 jobs' sandboxes.

**Cost.** The first task of a job that has waited may meet a storage quota's figure that is 10 s old. With over 400 jobs on a scheduler, a dead node's waiting tasks move up to 0.4 s later.
A node that has become idle may get a waiting job's overflow 30 s later.

**Test.** `TestWaitingJobsShareOneHeartbeatForEachScheduler`, `TestRestartedSchedulerGetsHeartbeats`, `TestSessionLivesWhileItsNodeAnswersOtherJobs`, `TestDeclinedOverflowBacksOff`.
