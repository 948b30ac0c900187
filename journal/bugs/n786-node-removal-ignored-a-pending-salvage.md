# N786: `node remove` ignored a pending salvage

**Found by** a model tester of the operator's tools.

**Symptom.** Two dead storage nodes were removed without `--force` after a restore, and 49 of 200 later writes were never salvaged.

**Cause.** The plan asked only a live node for its kept copies, and took no answer for none.

**Fix.** While a salvage is pending, the removal of a storage node that is down needs `--accept-data-loss`. A live node of a removed site is asked too.

**Cost.** The flag is needed even if the other site has every such copy, which nothing can show.

**Test.** `TestRemovalOfANodeThatIsDownIsRefusedWhileASalvageIsPending`.
