# N209: restoring a backup whose metadata nodes were all replaced stopped the cluster

**Found by** a model tester of the operator's tools.

**Symptom.** `admin restore` hung, and no request was served afterwards.

**Cause.** The restored map assigned the groups to removed nodes, and superseded every saved topology. The amendment kept the later topology only if the sites had changed.
The shards' empty replicas also probed only the removed initial voters, so the restore left them out as undecided.

**Fix.** It keeps the later assignment of the replicas; see also [N224](n224-backup-named-only-drained-hosts.md). A group counts as lost if all its replicas answer, are empty, and have heard a mark.
Keeping the nodes' later states too was tried, and changed a tested behavior: a later drain is undone.

**Cost.** None. The removed metadata nodes still return as dead ones, until they are removed again.

**Test.** `TestRestoreOfABackupWhoseMetadataNodesWereAllReplaced`.
