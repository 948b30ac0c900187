# N167: a witness that stopped around a site loss did not rejoin (partly fixed)

**Found by** a model tester of the fix of [K27](k27-restart-during-a-site-loss.md).

**Symptom.** The witness was stopped gracefully before, or just after, the loss of a data site. After its start half the shards had no leader.

**Cause.** Each group's farewell went to the site from which the witness had heard last, which is its leader's.

**Fix.** A stopping witness probes the voters, and chooses the first data site whose voters all answer. So all groups choose one site, and never one that is already lost.
Unreadable objects of 32, on real processes with eight shards:

| The witness stops | Before the fix | After it |
| --- | --- | --- |
| Just after the loss of the second site | 15 | 0 |
| Just after the loss of the first site | Not run | 0 |
| Before the loss of the second site | 15 | 0 |
| Before the loss of the first site | 32 | 32 |

**Still open.** No safe rule covers both of the last two rows. Suppose that the stopped witness could rejoin with either site alone. The sites are cut from each other. It rejoins with
one, and commits entries with it. It then returns on the disk of its stop, and reaches only the other site. Those three replicas are in the same state as after the loss
of the first site, so they would elect a leader without the entries. `BUG_EITHER_SITE_SUFFICES` in `test/model/shutdown_record.pml` finds such a run.
`site remove --force` recovers, and needs no `--accept-data-loss`.

**Cost.** A witness's stop takes one more round trip, or 0.5 s while a voter of the first site is down.

**Test.** `TestWitnessThatStopsJustAfterASiteLossRejoins` and `TestStoppedWitnessRejoinsAfterTheLossOfTheSecondSite`.
`TestLossOfTheFirstSiteWhileTheWitnessIsStoppedStopsReads` shows the rest.
