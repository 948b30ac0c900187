# N134: after `umask 222`, a grep never ran and passed

**Found by** a model tester of the fix of N111.

**Symptom.** From its second call on, `grep X < <(...)` passed as "no match".

**Cause.** The marker file was read-only, so the redirection that should empty it failed, and the last call's marker remained.

**Fix.** The marker holds the time of its call, and is written with its own umask and no descriptor. No cost.

**Test.** `TestRunMarkerIgnoresTheUmask`.
