# N76: a sidecar halved the limit of globs

**Found by** a model tester of the life of a job.

**Symptom.** 5,001 globs with a sidecar were refused as 10,002.

**Cause.** Each glob pins its directory for the sidecars, and those selectors counted too.

**Fix.** A directory is pinned once, and counts against neither the number nor the bytes of the globs.

**Cost.** A pin's row can have 6 MiB instead of 4.

**Test.** `TestSidecarsDoNotCountAsGlobs`.
