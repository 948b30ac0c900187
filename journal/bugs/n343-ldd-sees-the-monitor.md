# N343: `ldd` fails on a decompressor (open)

**Found by** a model tester of fixes. The fix of K11 caused it.

**Symptom.** `ldd $(which gzip)` fails with `not a dynamic executable`. It works in version 2.

**Cause.** The monitor script covers the binary.

**Fix.** None was tried: only that cover keeps an absolute path from avoiding the monitor. The changelog names the original's path.

**Test.** `TestKnownBugLddSeesTheMonitor`.
