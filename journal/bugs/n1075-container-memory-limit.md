# N1075: a node ignored its container's memory limit

**Found by** a model developer who checked the documented memory bounds.

**Symptom.** In a container on a large machine, a metadata node chose a cache of 3 GiB, and so up to 9 GiB of memory, whatever the container's limit. The other roles let their heaps grow to three times their live bytes.

**Cause.** The default cache followed `sysinfo`, which describes the machine, and the Go runtime reads no cgroup's memory limit.

**Fix.** The memory is the lower of the two. The default cache is at most a quarter of it, and the runtime's soft limit is 80% of it unless `GOMEMLIMIT` is set.

A gateway in a cgroup of 400 MiB, with 3,500 clients in a closed loop, was killed before. Now its peak was 268 MiB (one run each). The default cache was not run in a container.

**Cost.** Near that limit the collector runs more often. A gateway's 2 GiB for requests and a scheduler's 1.4 GiB are live bytes, so their containers still need more than that.

**Test.** `TestMemoryFollowsTheCgroupLimit`.
