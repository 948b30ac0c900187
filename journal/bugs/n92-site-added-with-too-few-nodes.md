# N92: `site add` stopped the writes of a bucket with two copies per site

**Found by** a model tester of the operator's tools.

**Symptom.** A site with one storage node was accepted, and that bucket's writes then got 503.

**Cause.** The plan and the controller required one storage node.

**Fix.** Both require as many live, active nodes with free space as any bucket has copies per site. No cost.

**Test.** `TestSiteIsNotAddedWithTooFewStorageNodesForABucket`.
