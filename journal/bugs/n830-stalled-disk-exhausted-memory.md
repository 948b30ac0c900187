# N830: a full or hung metadata disk exhausted its node's memory

**Found by** a model tester of limits.

**Symptom.** The node's heap grew by 30 MB/s, also without load.

**Cause.** The follower admitted entries by its committed backlog alone, and could not acknowledge them. The leader repeated them after each heartbeat. Each response waited behind the log, and retained its request's packet.

**Fix.** Once a write of the log has taken 1 s, a replica refuses entries and reports an append window of 0, so the leader sends none. It drops the responses that would queue, as a network may.
It no longer applies what it cannot store, so it sends requests on to the other replicas at once. The heap now stays at 53 MiB.

**Cost.** After a stall of over 1 s, the replica needs a heartbeat and a probe before it gets entries again.

**Test.** `TestReplicaWithStalledDiskQueuesNothingAndGetsNoResends`.
