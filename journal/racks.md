# Racks and maintenance

**Problem.** Placement knew only nodes and hosts. With 600 nodes a site and 9.6 partners each, a rack of 40 had partners on 48% of the other site, so a rack's reboot and one dead node
there left objects unreadable about every second time. Nothing told an operator whether a stop was safe, and a reboot of over `repair-delay` copied the rack.

## Partners

The exposure is the share of the other site's nodes that are partners of one rack. `TestRacksLimitTheExposureAndKeepTheBalance` computes it, and places 60,000 blobs.

| Option | Exposure, racks of 40 | Result |
| --- | --- | --- |
| Rendezvous hashing over all nodes | 48.2%, measured | The earlier design |
| One partner rack | 6.7%, computed | While that rack is down, its partner's writes go to any node. Those pairs last as long as the objects, so one round of reboots would undo the gain |
| Each rack selects two racks by rendezvous hashing | Not built | Some racks are selected by four and others by two, and racks of unequal size cannot balance |
| Racks as arcs on two circles, one turned by half a rack; partners in the racks that overlap | 13.3%, measured | Chosen |

With arcs, every node got 99 to 101 copies, also with racks of 40 against 20 (13.3%), and of 40, 7 and 25 against 33, 48 and 2 (10.8%, from 30.9%).
The arcs are ordered by name, not by hash: racks that are added at the end of both sites then move few boundaries.

The cost: a lost rack is read from 80 nodes instead of 290. Repair is limited by `repair-bandwidth` long before that. A lost node still has 8 to 20 sources.
Existing pairs are not moved, because that would copy half of the bytes.

## Copies and voters of one site

`GetSeparation` ranks two nodes, and the writer, repair and the rebalancer use it. A scan moves a copy that shares a rack only if the new node is in another; at first sight any node would do,
but the fallback of a write could then choose the same rack again, without end. The scan starts again when a rack changes or a site regains a second rack, since writes during the outage have used one.

The initial voters come from a file that knows no racks, so the controller separates them one move at a time, like any rebalancing.

## The check

A purely static rule, "all stopped nodes are in one site", refuses nearly always at 1,200 nodes, where some node of the other site is down on most days. So the check scans the copies of the smaller side,
which is one node's 500,000 rows in that case and nothing if a site is complete. Heartbeats show a death only after seconds, so it also calls every storage node.

A log entry cannot scan copies or see liveness. The entry instead has the set of nodes in maintenance and the topology version that the check saw, and is rejected if either has changed.

Readers of the map use no clock: the control group's leader ends an expired maintenance with an entry, which a renewed one survives. A wrong clock only shifts that end.

## Under the main job

`scripts/measure-operations` on a quiet 32-core machine restarted all 19 nodes in maintenance, each rack of one storage node and each other node in turn, and kept each down for 1 s.
Meanwhile 1,500 writes a second ran in periods of 10 s, and jobs over 200,000 inputs one after another, with their verification in between. The clients knew both gateways of their site, and could retry. One run each:

| | Duration, s | Jobs, s | Writes | Failed | p99 of each period, ms | Repaired bytes |
| --- | --- | --- | --- | --- | --- | --- |
| No restart, two runs | | 1.84, 2.26 | 6,161 | 0 | 48, 66 | |
| Reboot | 53 | 1.81 to 2.08 | 75,000 | 0 | 49 to 88 | 0 |
| Upgrade to the test build of the next version, and `finalize` | 45 | 1.87 to 2.22 | 75,000 | 0 | 40 to 81 | 0 |

A job ran for only about a quarter of that time, so not every restart met one.
