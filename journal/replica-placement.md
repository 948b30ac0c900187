# Moving Raft replicas, and a full metadata disk

All options here were reasoned; the chosen ones are tested with real processes.

## Who decides

The control group's leader polls the metadata nodes once a second and plans with pure functions. Heartbeats alone
were not enough: a node with a failed disk keeps sending them for its other roles. Each change is conditional on the
topology version, so a deposed controller cannot assign replicas to a site that an operator has just removed.

## When a replica may delete itself

The first rule was "unassigned, and absent from its own membership". A replica that is dead during its removal
never applies that entry, so it would keep its data for ever. The rule is now "unassigned in a fresh map, and absent
from the leader's membership". Until then it runs, also after a restart, because the change may need its vote.

## Finding the control group

The static configuration names the initial nodes only. Rewriting it on 1,200 machines is an operator's chore, and
changes the initial voters that are derived from it. Instead each node saves the topology and asks peers for a newer
one. That is only a hint, since a disk can be rolled back. An empty node after all initial nodes are gone still needs `--seed`.

## A full or failing disk

Pebble calls its logger's `Fatalf` when a manifest write fails, on a background goroutine, which ended the process
and its other roles.

- Stopping the role at a free-space threshold is a race with whatever else fills the disk.
- Pretending that writes succeed after the first error makes Pebble read files that do not exist.
- Chosen: the file system wrapper waits on `ENOSPC`. Raft already handles a stalled disk, and the replica continues
  when there is space, without a restart. An fsync is never repeated, so its failure stops the node's replicas, and
  the goroutine in `Fatalf` is parked. That database cannot be closed, so the role stays down until the process restarts.

The role starts on its own goroutine, because opening the log writes to the disk.
