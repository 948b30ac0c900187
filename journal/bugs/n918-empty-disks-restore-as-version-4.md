# N918: a restore on empty disks had the effects of version 4

**Found by** a model tester of the fixes to backups.

**Symptom.** After the loss of every metadata disk, a permanent site removal was temporary again, and a finalized upgrade was reported as open. So the fixes of N788 and N910 missed the usual restore.

**Cause.** The node that installs a backup used its own active version. With an empty disk it has no map, and that is the oldest one. In-process tests share one active version, so they could not show it.

**Fix.** The gateway sends its active version with the amendment of the map and of each shard, and the node uses the later of the two.

**Test.** `TestRestoreOnEmptyDisksKeepsAPermanentRemoval`.
