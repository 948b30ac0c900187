# A node without a route to the other site

**Problem.** A node sends heartbeats to the replicas of its own site, so it stayed live when it lost its route to the other one. It kept its leaderships
([N837](bugs/n837-leader-without-route-stops-writes.md)), tasks (N838) and clients (N839), and none of their writes could succeed.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A leader with a silent site hands over to any voter | During a cut between the sites, the leadership would circle for ever. |
| Followers report the sites that they hear | Followers do not hear each other, and it leaves storage nodes and gateways to two more mechanisms. |
| A gateway counts the stores that it suspects | An idle one suspects none, and a congested one all. |
| Heartbeats to both sites | The node would be down for one site and live for the other, and it doubles the trackers' load. |
| **Each node pings nodes that the liveness table calls live** | Chosen. One detector serves all roles, and Raft sees only `canLead`, on which no safety rule rests. |

## Design

Twice a second a node pings two nodes of each role that it needs in the other site, and up to 16 while none answers. After six rounds without an answer it reports the site in its heartbeats.
A cut between the sites takes the targets off the table within about 1.5 s, so it marks nobody. The mark makes the node slow for every preference, and not live for the schedulers.

- The cut node may be a tracker, whose table then shows the whole site as down. Heartbeat replies count such sites, and members follow a replica that has fewer.
- Raft needs both directions, so a metadata node fails the ping of one to which it cannot connect.
- A restarted replica has no mark for 3 s. Its envelopes therefore say that it has not heard the site, and a leader that has gives it nothing back.

**A wrong guess.** The first version marked the nodes of a paused site in the simulation, where they run on with an old table. They would have lost their attempts on their return. A node now needs a replica that answers.

## Results

With one metadata node cut, 7 to 16 of 40 PUTs failed for as long as the cut lasted; now none of those sent 5 s after it. With one storage node cut, 12 to 14 of 24 jobs did not end; now all do.
In three simulated runs with 24 cuts, kills and pauses of whole sites and narrow links, no metadata node was marked.

**Cost.** Four pings a second for each route: one for a metadata or storage node, two for a gateway. Storage nodes of a large cluster send a quarter of that, and take 12 s.

**What failed.** The first form took the tasks from every marked node. If only the storage nodes of the two sites are cut apart, all are marked, and every finished attempt was discarded
(`TestOutputWhoseOnlyCopyIsLostIsProducedAgain`). A marked node now keeps its tasks unless an unmarked one can run them.
