# N173: `rm -r` and `restore -r` took a directory's name for a key

**Found by** a model tester, as a lead.

**Symptom.** With a write grant on `d/`, `mobula rm -r s3://B/d` and `restore -r s3://B/d` were denied, although `cp -r` accepts that name.
In a versioned bucket, `rm -r` left a delete marker on a key `d` that had never existed. It deleted no other object than the documented `d` and `d/*`.

**Cause.** Both commands addressed the key `d` first, which the grant does not cover.

**Fix.** With `-r`, the key counts only if the user can read an object there. If the user can read it but not delete it, `rm` still fails before it deletes anything under `d/`.

**Cost.** One HEAD for each argument of `rm -r` without a final slash.

**Test.** `TestGrantsOnPrefixesSufficeForGlobsAndDirectories`.
