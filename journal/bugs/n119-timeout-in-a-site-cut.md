# N119: a task failed with `Timeout` during a site cut

**Found by** a model tester, who saw it once. Another reproduced it as N129.

**Symptom.** A task of 3.4 s with `--timeout 5s` and 43 MB of output failed in cuts of 6 s and 15 s.

**Cause.** A large stdout streams to both sites. The write blocked, and so did the command, while its time limit ran on. A reducer's stdin can block likewise.

**Fix.** The node sums the reads and writes that blocked for 1 s or more. If they took a tenth of the limit, a timeout discards the attempt. The same task now succeeds in both cuts.

**Cost.** Two readings of the clock for each write. A command that would time out anyway runs again after such a stall, up to 8 times.

**Test.** `TestTimeoutAfterAStallDiscardsTheAttempt`.
