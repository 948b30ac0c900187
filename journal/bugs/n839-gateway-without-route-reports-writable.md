# N839: a gateway without a route reported that it was writable

**Found by** a model tester of the network.

**Symptom.** Every PUT through it got 503, while its probe passed.

**Cause.** As [N837](n837-leader-without-route-stops-writes.md). The probe read only the liveness table.

**Fix.** It reports `"writable": false`, and fails the probe if its site has another gateway in good order.

**Cost.** A load balancer takes its reads away too.

**Test.** `TestNodesWithoutRouteCountAsFailed`.
