# Rolling upgrades

**Problem.** Versions were compared for equality, and a start raised the data directory's version before anything else. So each release stopped all 1,200 nodes, and a node that was
upgraded by mistake could neither join nor go back. Two state machines also answered an unknown operation with a rejection, or treated it as no operation, which is a divergence if another replica knows it.

## What a node writes

| Option | Result |
| --- | --- |
| Each feature negotiates for itself | Not built. Every pair of features would need a test of its own, and nothing would say when a node can no longer go back |
| The version rises by itself once all nodes have it, as in etcd | Not built. The last restart would end the way back, before anybody has watched the new release under load |
| One active version in the cluster map, raised by an operator, as in CockroachDB | Chosen |

A binary has a range of at most two versions. The active one is a variable of the process. Passing it to the log, the databases, the blob store and every encoder of a job would have added a parameter to each of them, for
a value that is the same in all of them; the price is that a test of mixed versions needs processes. `test/architecture` lists the six files that may name the newest version.

Nodes learn of a finalization at different times, and need no barrier. All of them can read both versions by then, and each shard switches at the first command of the later version in its own log.

## Races

| Race | Outcome |
| --- | --- |
| A node goes back while an operator finalizes | Both are entries of the control group. The later one is rejected |
| An old binary was down during the finalization | Its peers refuse it in the handshake. If it meets one that has not heard of the finalization, it stops at the map, and its replicas at the first later entry |
| A binary two releases ahead | It refuses every peer that has not activated the version between, so it cannot end the way back unnoticed |
| A restore brings back an earlier active version | The nodes keep theirs, and `finalize` can be repeated |

## A node that never joined

Version 3 cannot serve beside version 4, and a node cannot join without writing: the log, Pebble and the blob store all change at their opening. So the node first only exchanges greetings.

| It continues when | Result |
| --- | --- |
| It has registered | Impossible: after a full stop, no replica would ever open |
| It sees no node of the old version | A single node that is started in a stopped cluster would pass |
| A majority of the control group's replicas, or any node that has joined, has its release | Chosen. The second half serves a node whose saved topology is old |

## The test

`mutation.NextVersionEdits` builds a version 5 whose shards give each PUT another time, so replicas that switched at different entries would have different state hashes.
The soak upgrades all 19 nodes in random order under the history checker, kills one node of each role and takes it back, and finalizes while a metadata node is down.

Its first run found a bug. Each replica wrote its own active version into the row of its applied index, which the state hash covers. The node that had been down applied
the same entries under the earlier version, and differed from its peers. That row now has a constant; the state machines' versions, which the log orders, keep an old binary out.
