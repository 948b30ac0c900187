# N875: a long write did not check its first copy again

**Found by** a model's review of the code, and reproduced by a model tester of the core.

**Symptom.** A completion, copy or large upload could wait for hours for its second copy. If the first node lost its disk meanwhile, the write was confirmed with bytes in one site, until that node's next reconciliation.

**Fix.** Before the commit, a copy that was acknowledged over 2 s ago, or whose node is suspect, is checked, and replaced if its node does not confirm it.

**Cost.** One call for such a write. A node that is silent for 3 s at that moment costs another transfer.

**Test.** `TestCopyThatIsLostWhileItsWriteWaitsForTheOtherIsReplaced`.
