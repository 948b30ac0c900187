# E12: an image's entry that the disk could not return went unnoticed

**Found by** a model developer, as an assumption of [the cache](../image-cache.md).

**Symptom.** A program could carry on after EIO from a lookup, as Python does for an optional import, and its result counted.

**Cause.** A result needed only a lookup of all entries within the last seconds, on the assumption that the kernel had cached them since.

**Fix.** The node looks them up again if `/proc/vmstat` shows that the kernel has reclaimed or dropped anything since the last lookup began. Otherwise no task's lookup has reached the disk.

A lookup for every verification was built first, and removed. For 45,048 entries it took 153 to 169 ms of CPU time and 50 to 67 ms on four cores of a shared machine, which each node would pay two or three times in a job of a second.

**Cost.** One read of `/proc/vmstat` for each verification. A node whose page cache is full reclaims all the time, and pays the lookups.

**Test.** `TestEveryEntryIsLookedUpAfterAFailedTaskOrAnEvictionAndPeriodically`.
