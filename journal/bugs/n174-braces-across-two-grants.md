# N174: `ls` and `rm --glob` denied braces across two grants

**Found by** a model tester, as a lead, and by a model tester of the clients as N198.

**Symptom.** With grants on `v/` and `out/`, `mobula ls 's3://B/{v,out}/*'` got AccessDenied. A job accepted the same input.

**Cause.** The commands first ask whether the braces are part of a stored name, and no grant covers `{v,out}/`.

**Fix.** In those probes, keys that the user cannot list count as absent, as they do for jobs. The listing of each alternative still reports its denial,
and `rm --glob` then deletes nothing. No cost.

**Test.** `TestGrantsOnPrefixesSufficeForGlobsAndDirectories`.
