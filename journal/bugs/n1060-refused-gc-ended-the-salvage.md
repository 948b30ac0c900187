# N1060: a refused collection ended the pending salvage

**Found by** a model's review of the code. No release has it.

**Symptom.** `admin gc --delete-kept --accept-data-loss` could be refused, for unreadable restored objects or an unreachable site, after it had declared the salvage finished.
The status then no longer asked for a salvage, and neither `node remove` nor a later `gc --delete-kept` protected the kept copies.

**Cause.** The CLI sent two requests, and the first changed the cluster before the second was checked.

**Fix.** One request, with `accept_data_loss`. The salvage ends where it does without that flag: after a collection that has reached every storage node. No cost.

**Test.** `TestRefusedDeleteKeptLeavesTheSalvagePending` fails without the fix. `TestDeleteKeptIsRefusedAfterAnInterruptedSalvage` runs the new request on real processes.
