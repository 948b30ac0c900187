# N461: `shell --job` failed once the job's image had been removed

**Cause.** The shell resolved the image's name again, and pinned it in a snapshot of its own. Only the job's snapshot still had it.

**Fix.** If the name no longer resolves, the shell's node fetches the image from the job's snapshot, as a retry does. Doing so always would fail for succeeded jobs, whose pins are released.

**Test.** `TestShellHasTheRemovedImageOfAJob`.
