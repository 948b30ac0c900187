# Placing and tracking tasks

**Problem.** One scheduler has to place over 100,000 tasks a second on 1,000 nodes, hold a million inputs in under 1 GB,
and never strand a task when a message is lost. The alternatives below were reasoned about, not built.

**Sessions instead of acknowledgements.** Resending assignments and outcomes would need sequence numbers and a
reconciliation. Instead a job has a session with each node, in which nothing is resent: any error, or 2 s of silence, ends
it, and its attempts are placed again. That is safe because attempts compete for one row. So that a broken connection or a
takeover does not kill a long task, running attempts carry on and a new assignment to the same node adopts them. If the task
is placed on the other copy, it runs twice.

**Late binding.** Choosing a copy at listing time cannot adapt to a slow node. A task waits in the queues of both holders,
and the first with room takes it. A node's window is its slots plus about 100 ms of work, so little is committed early. In
simulation, a node nine times as fast as its partner ran 90% of the tasks.

**Tied attempts instead of stealing.** A task that has waited 200 ms on a node is also queued on an idle holder, and the
first start revokes the other attempt. Moving it could bounce it between two nodes that other jobs occupy, which this job's
scheduler cannot see.

**Measured.** The state machine alone (`BenchmarkMillionTasks`: building, encoding, placing and finishing a million tasks on
1,000 nodes, no network) handled 316,000 tasks a second and held 294 MiB. A real scheduler used 0.02 to 0.03 ms of CPU a task at
4,000 to 5,000 tasks a second on six nodes. Nothing was run on 1,000 nodes.

A real job of a million missing inputs first took the scheduler to 1,338 MiB. Each task held its own failure message twice,
and the collector let the heap triple. Sharing the message and collecting at 100% brought it to 470 MiB; the two changes were
not measured apart.

With real processes, a paused storage node's attempts were retried between 2 and 3.5 s after the pause, the resolution of the
status polls. A paused scheduler's successor had claimed the job 3.3 s after the pause and was running tasks at 4.3 s.
