# N1155: a revocation during an interrupted rollback is undone

**Found by** a model tester of the recoveries, on real processes, in two of two runs.

**Symptom.** The node that installed the control group's backup was paused, or cut off with its site. The other replicas resumed after 15 s and confirmed a revocation.
The node returned and superseded them. After `admin restore --yes` and `admin key resume --all`, the revoked key worked.

**Cause.** The keys are [verified](n316-forced-removal-revives-keys.md) before the installation. In a rollback the control group has neither a fence nor an announcement, so its earlier epoch can confirm later changes.

**Open.** No fix has been built, and there is no test yet. The options:

- Verify no key in a rollback whose control group has a leader. That is one condition, but every rollback's operator must then name all keys.
- Announce the control group's installation, which stops reads until that node returns.
- Let `resume --all` compare the keys with the gateways' last map of the earlier epoch.
