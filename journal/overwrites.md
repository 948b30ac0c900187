# An overwrite in one round trip

## Problem

Version 3 staged only new keys. An overwrite was proposed, refused, and proposed again after its copies: 44.5 ms instead of 23.0. A fifth of the
write mix overwrites, so that set its p99. The refusal was the fix of [K4](bugs/k4-unverified-write-replaced-confirmed.md): a site that survives alone
could not tell a confirmed write from one whose other copy never arrived, so it finalized both, and the second kind ended a confirmed version.

The survivor needs one of two proofs: that the other site has stored the bytes (finalize), or that the writer has not confirmed and never will (abort).
Either site may survive, so the writer may confirm only after *each* site has been told that the other has the bytes.
The least time for that is one round trip and one sync.

## Options

Only the last was built. The others are reasoned.

| Option | Why not |
| --- | --- |
| Keep the predecessor until the write is verified | A reader may have seen the new version. If the survivor is lost next, the other site can only go back in time or answer 503 |
| The bytes in the log entry | Five replicas would write and receive 4 to 64 KB instead of about 200 bytes, on the hosts that limit every job. The gateway does not know which write is an overwrite, so all would pay. The 1% above 64 KB would still take two round trips, and set the p99 |
| Ask the gateway | It costs nothing, and gives 503 when the gateway dies with the other site's stores silent, which is K4's own scenario |
| Propose the record after the near copy is durable | The record is the slower path. In a batch it would also wait up to 9 ms for the copies to leave |
| Send both copies at once, and attest to both stores afterwards | It saves one local sync, on the faster path, for a fourth message |
| A synced confirmation on the near store | A restarted store may have an older disk, so the absence of a confirmation proves nothing then, and only that absence permits an abort. Memory is as good |
| **A chain: near copy, far copy, attestation in the near store's memory** | Chosen. The far put is its own attestation, and a batch needs one more local message |

All staged writes use the chain, new keys too. So no version is visible unless both sites have had its bytes, and the spare copies are gone.
The *unverified* state stays, and now means only that the leader must still check and complete the copies. Restores and the logs of earlier versions need it anyway.

A store remembers the copies that are *not* attested, so its table holds 20 ms of writes and not all of them.

## What needed care

- **A slow near node.** The far copy must still be sent, or a far site with one usable node would stall. It then travels as provisional, and so does every later copy of that write: the abort can be lost, and a hedge can return to a named node.
- **The incarnations are read before the first copy leaves.** Read afterwards, as before, a record could name an incarnation that never saw the provisional flag, and whose silence would pass for an attestation.
- **Resent requests.** A staged write is checked only when it is staged. For a new key the fences sufficed. An overwrite must also look at the current version's invocation ID, and at the invocation IDs and fingerprints of the key's pending writes, held ones included.
- **Restores.** A snapshot under load now has undecided overwrites; see [N14](bugs/n14-restore-dropped-staged-writes.md).
- **The leader finalizes an attested write without waiting for a request.** A restart would lose the proof.

## The model

`test/model/parallel_commit.pml` now has the chain, the loss of either site, restarts with and without the disk, and a retry. Its invariant no longer excepts the unverified state.
The first version had 22.5 million states, and its 25 broken variants took 17 CPU minutes. In those variants, two resolvers now meet only in histories without a restart, a retry or a successor,
which leaves 1.1 million states and one CPU minute. The correct model is searched whole: 26.9 million states, in about 200 s and 2.4 GB.

## Measurements

`mobula bench write` against `dev up` on a 32-core VM, versions alternating. Its host took CPU time away in two of three pairs, so the quiet pair is the result. p50 / p99 in ms:

| Load | Version 3 (9bceb7b) | Chain | The two disturbed pairs: version 3; chain |
| --- | --- | --- | --- |
| 4 KB, 200/s, new keys | 23.0 / 24.3 | 23.4 / 24.5 | 23.5 / 24.7, 28.3 / 43.7; 30.0 / 43.2, 25.2 / 28.1 |
| The same, `--overwrite-fraction 0.95 --versioned`: some tens of hot keys | 44.5 / 46.5 | 23.5 / 24.4 | 54.5 / 105, 48.7 / 111; 28.5 / 35.6, 25.6 / 29.3 |
| The whole mix, up to 1 MB, 1,500/s | 23.8 / 48.6 | 24.5 / 27.4 | 45.1 / 114, 44.9 / 108; 43.5 / 80.9, 39.6 / 60.8 |
| 4 KB, 15,000/s, new keys | 34.6 / 45.6 | 34.5 / 44.9 | Overloaded, except one run of the chain: 34.6 / 45.0 |
| The same, 80% overwrites | 70.2 / 102 | 37.1 / 50.6 | The same: 36.8 / 50.9 |

Beside `mobula bench job --inputs 100000`, the mix at 1,500/s had a p99 of 112, 89 and 88 ms in version 3, and of 48, 61 and 54 ms with the chain. That version also has a faster job.
Its p50 is 34 to 38 ms, so the rest is the wait for cores that the job keeps busy (reasoned).

## Cost

- A new key takes 0.4 ms more. Without batches, the attestation adds 5 to 8% to the CPU time of gateways and stores; at 15,000/s, 7 µs on the stores.
- A store that restarts forgets which copies it has not attested. If the other site is lost too, and the write's gateway is gone, the key gets 503 until that site returns or is removed.
  Version 3 served such a new key. The far copy's attestation is therefore also in its label, for two bytes. That leaves a near store which restarts together with the gateway while the other site is lost, and a write that was never attested.
- A gateway outside the data sites stages nothing, because a chain would take three round trips.
