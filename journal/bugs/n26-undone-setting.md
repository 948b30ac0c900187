# N26: a quick change of `--copies-per-site` and back started no scan

**Found by** a model tester of the stored bytes.

**Symptom.** An object that was written while the setting was 1, for under 0.5 s, kept one copy in each site.

**Cause.** The shards' leaders compared the settings every 500 ms.

**Fix.** The comparison includes the placement epoch, which every change raises.

**Cost.** While a bucket has several copies per site, every change of the placement starts a scan of all records, also the addition of a node.

**Test.** `TestPolicyShowsAChangeOfCopiesPerSiteThatWasUndone`.
