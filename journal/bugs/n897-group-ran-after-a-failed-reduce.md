# N897: a group ran after a failed reduce task

**Found by** a model tester of the clients.

**Symptom.** With `--allow-partial`, a family's merge ran without a sample whose reduce had failed, and replaced the complete file.

**Cause.** The flag excused failed members at every stage.

**Fix.** After a failed reduce task it excuses none. Groups without a failed member still run. No cost.

**Test.** `TestGroups/after_a_failed_reduce_task`.
