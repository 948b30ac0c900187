# N1155: a revocation during an interrupted rollback is undone

**Found by** a model tester of the recoveries, on real processes, in two of two runs.

**Symptom.** The node that installed the control group's backup was paused, or cut off with its site. The other replicas resumed after 15 s and confirmed a revocation.
The node returned and superseded them. After `admin restore --yes` and `admin key resume --all`, the revoked key worked.

**Cause.** The keys are [verified](n316-forced-removal-revives-keys.md) before the installation. In a rollback the control group has neither a fence nor an announcement, so its earlier epoch can confirm later changes.

**Fix.** The recovery stores the map version up to which it has repeated the revocations. Each gateway keeps in memory the last version that it saw of the earlier epoch, also from a reply that arrives late.
`resume --all` and `--user` ask every gateway, and are refused if one has seen a later version, or has restarted and so cannot tell. That covers grants and memberships too.
A key that is still suspended at the next recovery is no longer verified by it, because the gateways' memory then moves on to that epoch.

| Rejected option (reasoned) | Why |
| --- | --- |
| Verify no key in a rollback whose control group has a leader | It is one condition, but every rollback's operator would have to name all keys |
| Announce the control group's installation | Reads would stop until that node returns |
| Compare the keys with the gateways' last map of the earlier epoch | It misses grants, and a version is one number |
| Refuse revocations during a rollback | A leaked key could not be revoked while the rollback is interrupted |

**Cost.** One call to each gateway for `resume --all`. Keys must be named after any control command during the interruption, and after a gateway's restart between the recovery and the resumption. While a gateway is down, the command gets 503.

**Tests.** `TestResumingAllKeysRevivesNoneThatWasRevokedDuringARollback` and `TestResumingAllKeysAfterARollbackNeedsEveryGatewaysMemory`. The tester's script passes with a cut and with a pause.
