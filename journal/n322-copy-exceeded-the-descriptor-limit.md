# N322: `cp -r` exceeded a low limit of open files

**Found by** a model tester of the clients.

**Symptom.** After `ulimit -n 1024`, 40% of 3,000 small files failed with `too many open files`. The exit status was 1.

**Cause.** Each of the 512 default transfers holds two or three descriptors.

**Fix.** The default is at most a quarter of the limit.

**Cost.** Fewer transfers in flight under a limit below 2,048.

**Test.** `TestCopyFitsTheDescriptorLimit`.
