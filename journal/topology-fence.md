# The topology fence

**Problem.** A writer chooses nodes from a cached map, and may commit hours later. A drain that scans the records
and finds the node empty is wrong if such a write commits afterwards. After a site is added, a write with both
copies in one site would break the both-sites promise in the same way.

**Options** (reasoned, not measured).

1. The shard stores the rule (excluded nodes, required sites) and checks each record. It would need every node's
   site in every shard, so 1,200 registrations would become entries in 16 logs.
2. The writer stamps the map version under which it *placed* the copies. Every drain would then reject every
   upload in progress, and each caller of the metadata client would have to carry the version.
3. The metadata client checks the copies against its map when it *sends* the mutation. It stamps that map's
   placement epoch if they are allowed, and zero if not. The shard compares one integer.

We chose 3. It lives in one function that all writers pass through, repair included, and a write that a change does
not affect needs only a map refresh.

**A wrong first idea** was to let the client reject a disallowed placement itself. That is not definitive: an
earlier delivery of the same ticket may have been applied. Only the shard knows, so the client sends it with epoch
zero. For the same reason the writer keeps the earlier copies after re-homing and leaves them to the orphan sweep.

**Order.** The map changes first and the fence follows, because a rejected writer needs the new map to exist. What
matters is that the fence precedes the scan on which a removal or a restoration relies. The controller repeats the
fence in case the gateway fails between the two steps.

**Tests.** The first test held a 24 MiB PUT before its last byte while its node was drained. It did not exercise the
fence, because a gateway with a current map replaces the copy before it proposes. A second test cuts the gateway from
all metadata nodes between storing the copies and proposing the record. It fails when the shard's check is removed.
