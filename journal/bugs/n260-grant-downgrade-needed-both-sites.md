# N260: a write grant could not be reduced while a site was lost

**Found by** a model tester, as a lead, and repeated on real processes by a model developer.

**Symptom.** `admin grant add` without `--write` got 503, although revocations need only a majority.

**Cause.** It was the command that also adds grants, which needs both sites.

**Fix.** The gateway sends a command that can only turn an existing grant into a read grant, and that counts as a revocation.

**Cost.** A new operation in the control group's log. It gets 409 if the grant is deleted at the same time.

**Test.** `TestGrantIsDowngradedButNotAddedWhileASiteIsLost`.
