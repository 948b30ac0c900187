# Placement

## The problem

A blob has one copy in each site, so it is lost when one particular pair of disks fails before repair. With 600 nodes a
site and random pairs, all 360,000 pairs hold data, and any failure in east together with any in west loses some. Each
writer would also need a connection to every node, and a cold connection costs extra round trips. Against that, a job is
only as fast as the number of nodes that hold its inputs, so the files of one upload must spread widely.

## Partners

Each node selects the 8 nodes of the other site with the lowest hash of the pair, and also partners with the nodes that
select it. The hash is symmetric, so most selections are mutual. Measured at 600 + 600 nodes: 5,745 pairs (1.6% of all),
8 to 20 partners a node with a median of 9, and one join in each site dropped 20 pairs.

Reasoned and not built: successors on a hash ring are cheaper to compute, but the number of nodes that select a given node
then follows the lengths of the arcs. Pairing by sorted index is perfectly even, but one join shifts every pair.

Selection is quadratic: 6.5 ms at 1,200 nodes. It runs on first use after the set of storage nodes has changed. Copies stay
where they are when partners change, so the pairs that hold data accumulate as a cluster grows.

## A gateway's write targets

The first idea was a fixed set of nodes for each gateway. It was dropped before it was built: a researcher who uploads
200,000 files through one gateway would put them on about a hundred nodes, and the job over them could use no others.

Instead a gateway writes small blobs to a window of 16 nodes of its site, and to 2 partners of each. The window advances by
one node every 16 blobs, and connections are opened 32 nodes ahead. At most 144 nodes are targets at a time; an idle
gateway stays on them, and a busy one passes all 600 nodes of its site every 9,600 blobs. The transport does not close the
connections behind the window, so a busy gateway ends up connected to every node, as its reads would make it anyway.
Blobs above 1 MiB, or of unknown size, start anywhere in the site and use all partners.

Copies on each node after 192,000 blobs through one east gateway (mean 320), from
`go test -v -run OneGateway ./internal/cluster`:

| Version | East, min to max | West, small blobs | West, large blobs |
| --- | --- | --- | --- |
| The same 2 partners on every pass | 262 to 378 | 0 to 1,238; over a tenth had none | 213 to 694 |
| Partners rotate on each pass, and a partner's weight is divided by its own partner count | 262 to 378 | 221 to 483 | 236 to 408 |

The first version was a wrong guess: only the gateway's own site had been considered. The two changes were made together.
Large blobs do not use the rotation, so their column shows the gain of the division alone.

## Weights and fallbacks

A candidate's weight is its free space, reduced by up to a half as its tasks approach four a core. The bound is a judgement,
not a measurement: load lasts seconds, and a placement lasts years.

Full, draining and non-live nodes are skipped. Only the drawn node is checked against the transport's suspects. If it is
suspect, or nothing was drawn, the choice widens to all partners, then to the site, then to suspect nodes, so a write
fails only if no node could take it. A property test compares each decision with a count of the eligible nodes.

A decision takes 310 ns and one allocation at 1,200 nodes, without the transport's two suspect checks, and rebuilding the
weights after a status update takes 52 µs (`go test -bench 'Choose|Build' ./internal/cluster`, AMD EPYC, one run).
