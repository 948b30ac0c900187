# K8: two dead nodes stopped a site's repair

**Found by** a model's review of the docs, which stated the limit.

**Symptom.** In a site of under 40 storage nodes, two dead nodes left objects on one copy until an operator removed them.

**Cause.** More than one node and 5% of the site counted as an outage, in which nothing was repaired, with no time limit. Placement also failed as a whole if
either site had too few nodes for all of a blob's copies.

**Fix.** Two dead nodes are no outage unless they are most of their site. An outage triples the delay and no longer stops repair, as long as one node of the
site can take copies. Each site gets the copies that fit.

**Cost.** A rack that is down for over 30 minutes is rebuilt over the link, within `--repair-bandwidth`.

**Test.** `TestMostNodesOfASmallSiteAreReplaced`, `TestSiteWithTooFewNodesGetsTheCopiesThatFit`, `TestOnlyAFewDownNodesAreLost`.
