# N48: `gc --delete-kept` deleted nothing, and hid the copies

**Found by** a model tester of the operator's tools.

**Symptom.** After a restore, 800 kept copies stayed on disk, and neither `gc` nor `salvage` found them again.

**Cause.** The command forgot the kept set first. The restored shard had never heard of the copies' writer, and the sweep expires no such writer above 256
copies.

**Fix.** The released copies do not count toward that limit, and a copy leaves the kept set only when it has been decided. Copies above the limit now enter the
kept set, so `gc` counts them, `salvage` finds them and `--delete-kept` deletes them. No cost.

**Test.** `TestDeleteKeptDeletesManyCopiesOfAnUnknownWriter`.
