# N788: a restore reverted the kind of a site's removal

**Found by** a model tester of the operator's tools.

**Symptom.** A permanent removal was temporary again, so no object got its second copy.

**Cause.** The amendment took the data sites from the gateways' map, and not that flag.

**Fix.** It takes both.

**Test.** `TestAmendedBackupKeepsTheLaterKindOfASiteRemoval`.
