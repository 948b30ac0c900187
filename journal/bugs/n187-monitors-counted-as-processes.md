# N187: monitors counted against the process limit

**Found by** a model tester of jobs.

**Symptom.** A `paste` of 700 `<(zcat FILE)` exceeded the limit of 1,024 processes. It passed in version 2.

**Cause.** Since the fix of K11, each decompressor has a monitor process, which the watchdog counted.

**Fix.** A monitor sets its process name, and the watchdog counts those separately. Finding them through their children's environment was rejected (reasoned): a child that has just ended has none.
Cost: the kernel's limit between two checks is 3,072, not 2,048. A monitor's memory still counts as the task's.

**Test.** `TestMonitorsDoNotCountAsThreads`.
