# N1150: a repeated forced removal omitted the pending salvage

**Found by** a model tester of the operator's tools, by reading. A model developer reproduced it on real processes.

**Symptom.** The gateways were killed as `site remove --force --accept-data-loss` promoted its first replica. The repeated command succeeded, and the status asked for no salvage.
Without that flag, `node remove` accepts a dead node with the only copies of undone writes, and `gc --delete-kept` is not refused after an interrupted salvage.

**Cause.** The flag was set last, and only if that same request had found groups without a leader. The repetition found none.

**Fix.** It is recorded before any shard is promoted: by a command if the control group has a quorum, and otherwise in the entry that recovers that group, which is then promoted first.

| Rejected by reasoning | Why |
| --- | --- |
| Set it after every removal with both options | The operator may repeat the command without them, or not at all |
| Promote all groups at once, with the flag in the control group's entry | A shard's promotion can succeed alone, and the control group can then regain its quorum |

**Cost.** With `--accept-data-loss`, the shards' promotions wait for one announcement and one sync. A removal that fails before its promotions can leave a needless salvage pending.

**Test.** `TestInterruptedForcedRemovalLeavesTheSalvagePending`.
