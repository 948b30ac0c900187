# N321: `s5cmd sync` exits 0 after a failed listing

**Found by** a model tester of the clients. **Open.**

**Symptom.** Through an isolated site, `s5cmd sync` printed an error, copied nothing and exited 0. `s5cmd du` printed 0 bytes.

**Cause.** The fault is s5cmd's, as in K10: it takes a failed listing for an empty one.

**Why it is open.** The 503 is the promised reply, and no other helps. `s5cmd sync --delete` ran against a mock on loopback, with 50 local files:

| Reply to the listing | Exit status | Local files |
| --- | --- | --- |
| 503 or 500, or a closed connection | 0 | Deleted |
| 503 with the code `AccessDenied`, at which s5cmd cancels, without a retry | 1 | Kept in 20 of 20 runs |
| The same with one retry; its default is ten | 1 | Deleted in 20 of 20 runs |

So a false error code was tried and fails, and so does `--exit-on-error`. Holding the listing until the outage ends would break the bound of 10 s for every client of that SDK, whose user agent s5cmd sends,
and a gateway's crash is the closed connection of the first row.

**Test.** `TestKnownBugS5cmdSyncIgnoresAFailedListing`.
