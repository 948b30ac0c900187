# How a job knows that a published file is out of date

## Problem

An index outlasted its data ([N907](bugs/n907-index-of-a-sheet-job.md)), and a group's file its inputs ([N908](bugs/n908-unmatched-files-of-reducers.md)), whenever the evidence lay in a job's results.
Rows and reducers record no input version there, and `job rm` deletes the rest. Guessing from a tombstone's arguments then named valid files ([N987](bugs/n987-valid-file-of-a-removed-job-is-named.md)).

## The rule

A file carries what a later job needs to check it. A map's file always had its input. The scheduler now adds two sources to a provenance when it reserves the key, in `publish/sources.go`.

| File | Source | Check |
| --- | --- | --- |
| An index without its data among its task's files | The key and checksum of the data that the job had beside it: an earlier stage's file, or else the snapshot's object | A task with that sidecar fails on other bytes |
| A file of a group of `--group-by-key` | The group's first input | A job that lacks the group fails if that input is gone |

| Rejected | Why |
| --- | --- |
| Modification times | Data is often copied beside its index later |
| Whatever lies beside the index at its publication | That may have been replaced during the job, or be about to be. The first version still read an earlier stage's file this way ([N1025](bugs/n1025-data-replaced-during-its-reducer.md)) |
| The version in place of the checksum | A repeated upload of equal bytes would fail the reader |
| The node reports what its task has read | Exact, but rows, reducers of files and reducers of stdin would each need their own code |
| All inputs of a group | Unbounded. With one, an unselected group that has lost only a later input stands, as one does whose input was overwritten |
| The groups' inputs in the tombstone | Unbounded too |

The third part of N908 needed no source. Stages were matched by index, so an added phase hid the files. A connected job's reduce stage with the same commands now counts at any position, by the phase in the provenance, and such files are never deleted.

One pair of cases cannot be separated. Other maps before the same reducer, without `--overwrite`, are either an edit or a second analysis. With as many phases as before the files stand, because that is how a parameter is varied. With more or fewer they are named.

## Cost

A job with `--group-by-key` and `--publish` scans its map results once more, before its first group's file. An index without its data costs a lookup in the snapshot for each batch, and in a reducer one scan of the earlier stages' results for the whole stage, of which the scheduler keeps 16 bytes a file.
Other files cost a look at their suffix. None of this was timed.

## Two leads, explained by reading

- **`job rm` can change the verdict.** A job's results show every input of a group, and a file's provenance only the first. So an unselected group's file that has lost only a later input is named while its job exists, and stands after its removal. That is the price of "all inputs of a group" above. Running the case found a second cause, which is [fixed](bugs/n1241-removal-hid-an-edited-reducers-group.md).
- **Indexes under `--split`.** A split job takes no sidecars. An index that its pieces publish is [compared with its data](bugs/n349-index-of-another-version.md) like any other when a later task gets both.
