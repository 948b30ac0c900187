# N441: a gateway's clean stop lost the mark of its last writes

**Seen** once, at a load average of 90: 40 objects were written, the cluster was stopped at once, and four of a shard's five replicas were emptied.
When the fifth returned, 6 objects gave 404 and the status was `healthy`. Four more runs of that build, and four of version 3, passed. The failed run's logs were not kept, so the cause below is inferred.

**Cause.** A gateway moved its marks to its last confirmed write only when it renewed them, twice a second, and its last save wrote them as they were.
A standby replica that had lagged at the stop was then behind no mark, and was elected. A test of a write and an immediate stop found the old mark in 8 of 8 runs.

**Fix.** The last save first advances the marks. Such a shard now stops until a restore, and answers 503. It costs nothing while the node runs.
