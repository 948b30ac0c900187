# N330: `cp -r --skip-identical` still exceeded a low limit of open files

**Found by** a model tester of the fix for N322.

**Symptom.** Under `ulimit -n 1024`, up to 5% of the downloads over outdated files failed. The exit status was 1.

**Cause.** Such a transfer holds four descriptors, so a quarter of the limit left none for anything else.

**Fix.** The default parallelism is at most an eighth of the limit.

**Cost.** Fewer transfers in flight under a limit below 4,096.

**Test.** `TestCopyFitsTheDescriptorLimit`.
