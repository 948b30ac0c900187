# N317: `--reuse` missed a link above a tool directory, and `-I/PATH`

**Found by** a model tester of jobs.

**Symptom.** Old results were reused after `/opt/current` was switched under `--tool-dir /opt/current/bio`, and after a change of a library that the job named as `perl -I/PATH`.

**Cause.** Only a link at the path's last element counted as a change, and only a word that starts with a slash as a path.

**Fix.** Every link that leads to a tool directory counts, and so does a path in a tool directory from a word's first slash. A parent directory that is replaced by a rename remains part of [K14](k14-reuse-mixed-program-versions.md):
its change time also moves with every unrelated entry.

**Tests.** `TestReuseNoticesASwitchedLinkAboveAToolDirectory` and `TestReuseNoticesChangedDataFiles`; `TestKnownBugReuseMissesARenamedParentOfAToolDirectory`.
