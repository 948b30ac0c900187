# N282: `site remove` ignored copies that awaited salvage

**Found by** a model tester of the operator's fixes.

**Symptom.** One site confirmed 20 writes alone, and a restore undid them. The other site was added, and the first removed without a warning. Salvage then found none of the 20.

**Cause.** A joining site receives no kept copies, and only `node remove` looked for them.

**Fix.** `site remove` asks the site's live storage nodes too. It skips those that do not answer in 3 s, because a lost site must stay removable.

With a round trip of 400 ms, that timeout skipped healthy nodes on real processes. If the site has confirmed writes alone, a shard has been recovered and the site's metadata nodes answer,
the check now has 15 s, and its failure on a live node refuses the removal. Such a site needs `--accept-data-loss` if its nodes have too many copies for that time.

**Still open.** A node that is down cannot be asked. Nothing is deleted, so salvage finds its copies once it runs again.

**Cost.** The planned removal of a site with kept copies needs a salvage and `gc --delete-kept` first, or `--accept-data-loss`.

**Test.** `TestRollbackAfterEveryMarkKeepsTheCopiesForSalvage` and `TestSiteRemovalIsRefusedIfItsKeptCopiesCannotBeChecked`, each seen to fail without its fix; `TestKnownBugSiteRemovalIgnoresTheKeptCopiesOfStoppedNodes`.
