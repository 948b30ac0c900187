# N316: the forced removal of a dead site revives revoked keys (open)

**Found by** a model tester, with a history checker.

**Symptom.** A key was revoked while west was cut off. East and the witness died, and after `site remove east --force` the key worked again. The plan did not mention that.

**Cause.** A revocation needs only a majority, so that it works while a site is lost. East and the witness form one.

**Why it is open.** No surviving node has received the revocation, so the survivor's state equals that of a run without it. Requiring both sites would prevent the revocation of a leaked key during an outage. The plan now warns whenever it recovers the control group.

**Test.** `TestKnownBugForcedRemovalRevivesARevokedKey`, which also requires the warning.
