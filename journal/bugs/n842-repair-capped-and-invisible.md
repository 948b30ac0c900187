# N842: all repair was capped at 5,000 copies a second, and `site add` showed no progress

**Found by** a model's measurement on 500 machines.

**Symptom.** A returning site received 4,800 copies a second, a third of the write rate, and the status showed `REPAIR 0`.

**Cause.** The cap protects the partners of one lost node, but applied to every move. `REPAIR` counted only the copies that records name, and a returning site lacks those that none names yet.

**Fix.** The cap is now for each node that is emptied. Moves wait for the bandwidth and for the metadata hosts' credit. The status collects the shards' and the nodes' progress. See [the return of a site](../site-return.md).

**Test.** `TestStatusCountsTheCopiesThatAJoiningSiteLacks`; the rate is measured by `scripts/measure-site-return`.
