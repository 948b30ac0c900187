# Distributing the cluster map, and detecting failures

## The problem

Every node needs the addresses, sites and buckets, and every writer needs to know within a second or two which of 1,200
storage nodes are dead. Heartbeats cannot go through Raft: that would be 4,800 entries a second across sites, and they
would stop when the majority is lost. A false report is as harmful as a late one, because it can refuse writes and start repairs.

## The map

Each command increments the map's version and stamps the rows that it writes. A member long-polls one control replica of
its site for the rows after its version, and gets the whole map if it is more than about 4,096 changes behind. The poll reads
local state, so a node that restarts without a majority still learns its peers. `RefreshMap` is the linearizable read; callers
share one only if it has not been sent yet, because a read already in flight may predate a change that they must see.

Decisions that came from reasoning about failures, not from measurement:

- **Rejections are remembered too.** Otherwise a delayed duplicate of a refused CreateBucket could succeed after the name was
  freed. Outcomes are kept for 65,536 commands. A command carries the version that it was built at, and is refused once its
  outcome may have expired, so bounded memory never means a second execution.
- **The initial rows are the first command,** and not something that each replica derives from its own configuration file. An
  edited file cannot make rows differ between replicas, and the administrator's key need not be copied to storage nodes. The
  static map has no keys, so a restarted gateway cannot accept a revoked one.
- **A node distrusts its first map for Raft's purposes.** The first version gave Raft the cached map's replicas. A leader
  changes its voters to match that list, so one that had just restarted with the static configuration would have undone a
  replica move. Until a node has read a fresh map, it now reports the replicas as unknown and requires both data sites.

## Liveness

A node sends a heartbeat every 250 ms to both control replicas of its site. Each replica publishes what it hears to the other four,
and gives its members the union: a node is live if any reachable replica hears it. One dead replica therefore changes nothing.
Reports are not relayed, so with east and west cut from each other, east sees west as down, as its writers find it.
Gossip was considered and not built: it spreads over several rounds and makes every node talk to changing peers, whose
connections would be cold.

Three rules keep a replica's own trouble from being blamed on others:

- Timeouts count the replica's own 100 ms ticks, so one that was paused does not expire everyone when it resumes.
- A table without an entry for a node says nothing about it. A new replica reports only what it hears for its first 3 s, and
  members keep their previous knowledge. Refusing to answer during that time would have delayed every cluster start.
- A member uses the heartbeat responses to leave a replica that is silent for 0.75 s or whose map stays behind. The transport
  needs 3 s to give up on a paused peer. If neither replica of its site answers, the member reports to the other sites.

A simulation test found one bug: after both replicas of a site had restarted in turn, a dead node's down time started again
from zero. A replica now takes that time from its peers. Restarting both at once can still shorten it.

The simulation of a whole cluster found a second. A node that reaches no replica of its site sends its heartbeats to another site. If that replica then restarted, its peers kept
its last report, and the new incarnation never mentioned the node. So the node stayed live at those peers for ever, and when it died, the shards that they led repaired none of its copies.
An entry of an earlier incarnation now expires with the new one's warm-up. Dropping it at once would mark healthy nodes as down whenever both replicas of a site restart.

Only a change of liveness or incarnation ends a poll. Free space and task counts change constantly, so they travel with the next
response: every 0.4 s to gateways and schedulers, and every 5 s to other nodes.

## Measurements

All on one 32-core AMD EPYC machine that other work kept at a load average of 30 to 160.

`go test -run - -bench Join ./internal/cluster` runs 1,200 storage members in one process, all in one site, which is twice the
heartbeat load of a real site. Sites are 20 ms apart. Detection is the slowest member in the slowest trial.

| Load average | All joined and live | Killed storage node detected | Killed control replica detected |
| --- | --- | --- | --- |
| 30 to 50 | 5.0 s | 1.31 s | 1.59 s |
| 60 to 110, with the CPU profiler on | 19.3 s | 1.35 s | 2.41 s |

With 11 real processes and no link delay, a gateway dropped a node 1.11 to 1.23 s after SIGSTOP (six trials, three of them control
replicas) and never dropped a healthy one. It saw a resumed node within 20 ms, and a node that received SIGTERM left in 10 ms.
A tracker tick with 1,200 nodes whose status always changes takes 0.56 ms.

An idle storage process used 0.8 to 1.2% of a core and 33 MB in that 11-node cluster, which does not clearly meet the target of 1%.
The guess was that the transport's pings during the pending long poll were the cost. Without them it used 0.7 to 1.1%, against
0.8 to 1.0% in the run that followed, so they stay. The transport's 50 ms monitor tick is the next candidate, and is not measured.
An idle metadata process with 17 Raft groups used 8 to 10%; that was not profiled.
