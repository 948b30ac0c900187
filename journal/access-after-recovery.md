# Access after a recovery

## Problem

A recovery of the control group can undo revocations. Version 3 repeated those that a gateway's cache knew, and then guessed which revoked key an administrator
would need (K7). It could not know the others (N316). It scanned the uploaded backup to guess whether any key could be opened, which failed across two gateways (N276)
and did not cover old replicas (N319). And it accepted the key in `administrator.toml` even after its revocation (N379), because nothing else could sign a restore.

## Decision

The entry that recovers the control group suspends every key except the one that signed the request. That key is written into the map, sealed under the present `secrets.key`,
with its user if the backup lacks it. So the operator is never locked out, and both guesses are deleted. Revocations that a gateway knows are still repeated: they are observed,
they only take rights away, and without them `key resume --all` would revive keys that version 3 kept revoked.

A restore of shards alone, or a forced removal while the control group has a quorum, suspends nothing, because the keys are current.

| A key for the operator | Outcome |
| --- | --- |
| A command that joins as a control node and adds a key | Needs a working control group, which is what is lost. |
| A client certificate for the API | Gateways may serve plain HTTP, or sit behind a proxy that ends TLS. |
| A key whose secret is derived from `control.key` and its own ID | Built. It needs no map and no running node. It expires after 24 hours. |

Requiring that key for every recovery was rejected, because the documented procedure with `administrator.toml` is safe while that key is valid.
Its revocation sets a flag in the settings, which every node saves with the topology. So the flag survives the loss of all metadata and gateway disks, as long as one storage node does.

## What remains

That left a survivor that had missed a revocation, and `key resume --all`. See [N440](bugs/n440-recovery-accepted-a-revoked-key.md) and [N316](bugs/n316-forced-removal-revives-keys.md).

The choice of an administrator's key was part of a version 3 command, and was first deleted with the rest. A control replica that replayed such a command after the upgrade
would then have deleted a key that the others kept. It is back for those commands alone, in `backup_version3.go`.

## Smaller parts

- **Pending salvage** (N282, N341) was inferred from the shards' generations and from whether the site answered. It is now a flag in the map, which a restore sets and a finished salvage clears.
- **A repeated downgrade** (N283) looked like a new read grant, which needs both sites. The grant's row now says that it is a downgrade.

## Cost

A recovery writes one row for each key. An ordinary request tests one more field.
