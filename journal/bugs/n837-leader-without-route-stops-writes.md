# N837: a leader without a route stopped its shards

**Found by** a model tester of the network.

**Symptom.** A metadata node that could not reach the other data site kept its leaderships, and their writes got 503 in both sites.

**Cause.** Its own site and the witness were a quorum, and nothing told its fault from a cut between the sites.

**Fix.** The node detects that and cannot lead: see [the design](../lost-routes.md).

**Cost.** Pings between the sites. The shards still refuse writes for about 5 s.

**Test.** `TestNodesWithoutRouteCountAsFailed`, `TestLeaderWithoutRouteHandsOverUntilItReachesAllSites`, and the soak's `cut-route`.
