# One repair budget for all shards

## Problem

Each shard had 1/N of `repair-bandwidth`, and paid a copy's whole size before its next one. With 16 shards, the small objects behind one of 768 MiB kept a single copy for 193 s, while no byte moved
([N795](bugs/n795-large-copy-stalled-its-shards-repair.md)). A copy that found no target paid the same at every scan.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| Targets draw bytes from one node as they fetch | Paces each copy exactly. It adds a round trip between the sites for every few MiB, a dependency of all repair on that node, and a transfer's timeout would have to follow the setting. |
| Heartbeats carry each node's busy shards | A metadata node sees those fields up to 5 s late, and all shards start within a second. |
| The leaders of busy shards ask all metadata nodes for the idle ones, once a second | No messages without a repair. A shard counts as busy unless an answer names it, so a failure restores the old 1/N. |

Within a shard, copies of 16 MiB and more have a debt of their own. The two debts share the rate while both exist, and a page's small copies start first. A copy without a source, a target or space is refunded.

The case above now ends after 8 s, in one run on a loaded machine.

## What stays

- A copy still moves at the link's speed, and is paid for afterwards. So each shard can be one large copy ahead of the budget.
- For a second after other shards have started, the sum can be twice the rate.
- A scan that waits for its second large copy does not read its next page. The bandwidth is fully used then.
- The cap of 5,000 copies a second (N842) now rises with a bandwidth above the default. It has since become [a cap for each emptied node](site-return.md#pacing).
