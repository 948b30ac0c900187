# E6: an image's awk printed large sums wrongly

**Found by** a model's review of the documents.

**Symptom.** In a Debian 12 image without gawk, a sum of 3000000001 was printed as `3e+09`, and the job succeeded. `image add` warned once, and only the image's owner.

**Cause.** mawk formats integers above 2^31 as floating-point numbers before version 20200731, by its own list of changes.

| Option | Result |
| --- | --- |
| Set `OFMT` in a wrapper | Rejected: it changes how fractions are printed, and `printf "%d"` still gives 2147483647 |
| Refuse such an image in `image add` | Rejected: it refuses most Debian-based containers, also for jobs without awk, and leaves the stored images as they are |
| A script in place of `awk` in each sandbox, which aborts | Chosen. It covers stored, shared and default images, and is what a host without gawk already has |

**What failed.** The first script ended with SIGABRT, like the host's. A model tester of this fix showed that `if awk ...` excused that crash, took the other branch and succeeded, and that Debian's `nawk` had no script.
All such scripts now end with SIGSYS, which nothing excuses.

**Cost.** A job that runs such an awk on small numbers now fails until it sets `ALLOW_MAWK=1` or calls `mawk`. A sandbox reads the image's awk once, unless that is gawk.

**Test.** `TestInexactMawkOfAnImageFailsOnlyTheTasksThatStartAwk`.
