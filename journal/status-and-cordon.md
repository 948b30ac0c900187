# True verdicts, and restarts that lose no task

## Problem

`admin status` said `healthy` when no node could run a task, `degraded` when objects had no copy, and `unavailable` in a cut between the data sites in which every read succeeded.
A restart killed long tasks, and the only way to stop new ones was a drain, which also moves every copy.

## Decisions

- **A leader that does not answer is not a missing leader.** The witness's replica reports whom it follows, and gateways read through it. A follower in a minority forgets its leader within an election timeout.
- **Objects without a copy need evidence.** "Nodes are down in both sites" would raise false alarms, because copysets keep most pairs of nodes apart. A full scan is fsck. The status scans a bounded sample of the
  dead nodes' copies in the site that has fewest of them, which is no work while one site is whole. Copies that live nodes have lost are counted by those nodes: a repair that finds no source.
- **`--no-tasks` on every node is a configuration**, and draws a warning. A sandbox that cannot be built is a fault, and degrades.
- **An object with no intact copy stays a 503.** A node may return on its old disk, and clients treat a 500 no better. The message and the command's advice change.
- **The version is in the node's row**, not in its heartbeat. It changes once for each upgrade, and heartbeats are copied to every node.
- **A cordon is a flag apart from the state**, so it neither advances the placement epoch nor excludes a drain. Schedulers revoke the node's queued attempts; otherwise the wait would last a second task in each slot.
  The node itself reports that it has seen the cordon and has no attempt left, uncommitted results included. A count of zero alone could predate the cordon.
