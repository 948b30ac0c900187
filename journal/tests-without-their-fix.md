# Tests that were run without their fix

## Problem

The tests of ten fixes had never been seen to fail. Each part of each fix was undone alone, through `go test -overlay`.

| Bug | Undone | Result |
| --- | --- | --- |
| K34b | `init` issues the shared key | Fails |
| N440 | The check of a recovery's key; the flag in the topology; the second send; the need for both sites | Each fails |
| N379 | The check of the revoked issued keys; their copy into a restored map | Each fails |
| N316 | The refusal of `--all`; the question to the gateways; no key is ever verified | Each fails |
| N316 | The restore ignores the gateways' answers | **Passed**, since the later check of [N1155](bugs/n1155-revocation-during-a-rollback.md) refuses too. `TestRestoreVerifiesNoKeyByASavedMap` now fails |
| N847 | The requester in the command; its check at apply | Each fails |
| N848 | The check of the open file; the list of files at a start | Each fails |
| N848 | The comparison at a lookup, a stop or a new file | **Each passed**, because the test ran all three. `TestEachStepNoticesTheRemovalOfAnOldFile` now fails for each |
| N237 | Timed user IDs; skipped bucket IDs | Each fails |
| N1110 | The mode of `blobs/`; that of the task cache; the change at a start | Each fails |
| N855, N856 | The images' own decoders; the refusal in `--split` | Each fails |
| N1078 | The idle writer's call that avoids a stalled node | The test called the function below it. It now starts the copies, and fails |

`restoreAfterKeyRotation` had no key that must survive, so three of its four callers could skip the resumption. It now has one, and requires the refusal of `--all` or its success.
