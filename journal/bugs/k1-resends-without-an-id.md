# K1: a resend without an invocation ID was a new write (partly fixed)

**Found by** a model's review, and reproduced by a model tester of request histories.

**Symptom.** The delayed first request of rclone, s5cmd or curl replaced a later confirmed write.

**Cause.** Only an invocation ID connected two requests. A mock server that answered with 503, or closed the connection, recorded what the tools send:
rclone's PUT has a new ID and `max=1` each time and is repeated within 50 ms, so usually under the same signing second; its DELETE and copy keep their ID. s5cmd sends no ID. Both sign anew, and change no other header.

**Fix.** The shard keeps, for 45 minutes, the latest signing time that has executed under a fingerprint of access key, `User-Agent`, operation, key and content. An older request with
that fingerprint gets 503 if it would change the key. That compares a client's clock with itself, unless two machines share a key and send identical writes. The slower one then gets the 503,
and proves by its retry that it is there: the retry follows the refused request by the same interval on its own clock and on the shard's, and by at least 1 s.

| Rejected | Why |
| --- | --- |
| Refuse whatever was signed before the key's current version | It compares the clocks of all writers. Concurrent writers would fail at each full second, and a slow upload after its last byte |
| Add the client's address to the fingerprint | A failover usually changes the proxy, and so the address |
| Refuse an equal signing time at once, for every client | `curl` scripts write, delete and write again within a second, and do not retry. Only s5cmd is refused that early; [rclone was too](n131-rclone-failed-on-repeated-writes.md) |
| Refuse also if the content would not change | Parallel uploads of one file to one key would succeed once a second |

**Measured** with the tester's checker for 45 s under faults, with about 1,200 resends without an ID whose first request arrives up to 15 s late:

| Build and client | Violations of linearizability | Duplicate versions |
| --- | --- | --- |
| Before | 3,539 | 349 |
| After, as an unknown program | 530 and 964, in two runs | 258 and 269 |
| After, with the `User-Agent` of s5cmd | 0 | 73, each directly after its original |

The checker resends at once, so an unknown program's two requests mostly share their second. As s5cmd, about 20 writes of hot keys got the 503 without a fault; the checker does not retry them.
An earlier build had 7 violations as s5cmd: it ignored completions whose resend had failed its condition, and an old refusal could make a request of the same second pass as its retry.

**What no fix can close.** A resend after a lost reply has the bytes and the timing of a second call with the same content, and one of the two must apply. That call has not returned yet, so the write
that it replaces is concurrent with it. The remaining cases of a delayed request are in `docs/guarantees.md`; the first three are also the exact history of a legitimate client.

**Cost.** A write without a stable ID stores two more rows for 45 minutes, and makes up to three point lookups. Other writes pay nothing.

**Test.** `TestAPI/delayed_without_an_ID`, `TestAPI/delayed_when_suspended`, `TestAPI/skewed_clocks`, `TestOvertakenRequestIsRefusedUnlessItIsARetry`, and for the rest `TestResendWithoutAnInvocationIDAppliesAgain`.
