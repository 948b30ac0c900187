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

## A gateway's write targets: the window (replaced)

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

## Rotation

Sending [a batch to one pair](copy-batching.md) makes each draw count for 16 blobs, so random choice spreads worse. Copies on each of 300 nodes after 200,000 blobs through
one gateway (mean 1,333), in batches of 1 to 32:

| Choice | Min to max |
| --- | --- |
| The window, one draw for each blob | 1,040 to 2,032 |
| The window, one draw for each batch | 851 to 2,064 |
| Anywhere in the site, one draw for each batch | 631 to 1,859 |
| **Fair queueing** | 1,308 to 1,374; through eight gateways 1,261 to 1,402 |

Each writer keeps a virtual time for each node, and takes the earliest node of its site and then the earliest of that node's partners. The surprise was the first row: the window
was already 52% above the mean without batches, because its partners' shares follow the graph. So rotation replaced it for all blobs (last in the parent of commit 1f0ac99), and the
192,000 single blobs of the table above now give 319 to 321. The window had also put all of a gateway's multipart uploads, whose size is unknown, on 16 nodes of its site.

- Blobs above 1 MiB have their own rotation, by bytes. In a shared one, a 40 GB file would keep small blobs off its node for hours.
- A strict order would put files that alternate in kind, such as data and index, each on half of the nodes. So each turn is delayed by a random part of a step. Without that, the last row was 1,319 to 1,354.
- A node that returns is at most 128 blobs behind, or it would take every write until it had caught up.
- Where the first copy is given, as for tasks' outputs, each node sees only its own partners. There a partner's cost is still multiplied by its partner count.

The price is that an idle gateway writes to every node too. It already connected to all of them, within 20 s of its start at 1,200 nodes; a write before that may wait for a handshake.

## Weights and fallbacks

A candidate's weight is its free space, reduced by up to a half as its tasks approach four a core. The bound is a judgement,
not a measurement: load lasts seconds, and a placement lasts years.

Full, draining, suspect and non-live nodes are skipped. If no partner remains, the choice widens to the site, then to suspect nodes, so a write
fails only if no node could take it. A property test compares each decision with a count of the eligible nodes.

A decision takes 1.4 µs (the window: 0.3) and one allocation at 1,200 nodes, without the transport's suspect checks, and rebuilding the
weights after a status update took 52 µs (`go test -bench 'Choose|Build' ./internal/cluster`, AMD EPYC, one run).
