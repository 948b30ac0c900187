# N322: `cp -r` exceeded a low limit of open files

**Found by** a model tester of the clients.

**Symptom.** After `ulimit -n 1024`, 40% of 3,000 small files failed with `too many open files`. The exit status was 1.

**Cause.** Each of the 512 default transfers holds two to four descriptors.

**Fix.** The default is at most an eighth of the limit. A quarter was [too much](n330-download-holds-four-descriptors.md).

**Cost.** Fewer transfers in flight under a limit below 4,096.

**Test.** `TestCopyFitsTheDescriptorLimit`.
