# Tables as a source of tasks

A task was one object, and a lab's unit of work is one row of a sample sheet. A job for each row gives up the one account of all inputs.
Figures marked "loaded" are CPU times on four cores of a machine whose load average was 50 to 160.

## One kind of task

A row is a position and a name, like an input ([input-order.md](input-order.md)): its number, and `task-00042`. So commits, ordering, output keys and retries did not change.
The row's largest object takes the field of the input, and the others that of the sidecars. Placement, the batches of small tasks, the filters and the verification of only what
was read then work as they did. The sandbox only had to learn that this file is not stdin.

`--each` over a listing needs each input's rank, and the shards list theirs separately. The scheduler therefore sorts the row keys once, and treats them as the rows of a table.
It holds those keys, and the keys that a sheet's patterns match. It holds no row of a sheet outside the page that it is listing.

## Where the table lives

| Option | Result |
| --- | --- |
| In the plan | Every agent gets it, and each checkpoint rewrites it. |
| A hidden object below the job's ID | A quota evicts those, and a retry would have to copy it. |
| In the rows of the pin's keys | No lookups, but a row may have no object, or several in different shards. |
| **A hidden object that the snapshot pins** | Its key is deleted at once, and the version lasts exactly as long as the inputs. |

The API takes the sheet's text. Nested arrays were the first design, but the gateway admits 10,000 arrays in a body, and each client would have needed its own reader and messages.
`encoding/csv` either rejects `5" disk` in a TSV, or with `LazyQuotes` accepts an unterminated quote and swallows the following rows, so the reader is our own.
A header without a separator first meant commas. A one-word title above a table with semicolons was then a valid table of one column, so now any separator makes such a row ragged.

`variants` wrote 61 forms of a sheet and 11 of a list. None was misread silently by the reader. Titles, comments and names with spaces are rejected by line. Rows of totals or units
are tasks, and numbers and spaces reach the command as typed, since a cell is data.

## Reuse

A result keeps its variables, because the table is released when the job succeeds. The match is their sorted text and the row's occurrence among identical ones, which the gateway counts:
the streams are listed concurrently, so popping results from a list would depend on timing. The fingerprint covers each object's path, so a file that joins a directory counts.
No path depends on the row's position.

## Speed

The aim is 200,000 rows within 1.3 times the same objects by prefix. The first version took 1.4 times, loaded:

| CPU seconds, 200,000 objects of 4 KB, loaded | Gateways | Metadata | Schedulers | Storage |
| --- | --- | --- | --- | --- |
| Prefix | 0.2 | 9.3 | 1.6 | 4.9 |
| Table, first version | 0.9 | 15.6 | 2.3 | 4.6 |
| Prefix, later commit and higher load | 0.7 | 21.8 | 3.1 | 8.8 |
| Table with blocks of keys, beside that | 1.7 | 22.4 | 4.6 | 9.6 |

The profile of the metadata nodes had 6.5 s in storing one row for each pinned key on every replica, nearly all of it a point lookup that missed, and 3.0 s in three point lookups for each row of the table.

- **Pinning the keys' common prefix** would have cost nothing, but retains every overwritten or deleted neighbor for as long as the job can be retried. Not built.
- **Blocks of 128 front-coded keys** are exact, and leave a replica 400 rows to write for 50,000 keys. A write inside the range of such a pin pays for a seek in place of a point lookup.
- **Sorted lookups** use two iterators for a whole request, and read the retained versions only for a key that has changed.
- The table's object is written while the keys travel, the request's digest takes the sheet's SHA-256, and the check of surrogates no longer builds an error for each `\n`.

These were measured together. `scripts/bench-table` times both kinds of job, alternately, over 200,000 objects of 4 to 64 KB. These are its seconds on a quiet
32-core AMD EPYC guest, with no writes beside the jobs. All outputs were equal.

| Command | Prefix: total | Table: total | Of that, `job submit`: prefix; table |
| --- | --- | --- | --- |
| `zcat -f FILE \| grep -c` | 1.92, 1.68, 1.55 | 2.79, 2.74, 2.85 | 0.09 to 0.14; 0.90 to 0.97 |
| The same in a real bash, cut short by a time limit | 45.5, 32.2 | 34.1 | 0.09; 0.77 |

So the fastest command misses the aim, at 1.66 times by the medians. From the return of the submission on it takes 1.14 times, and what remains is the submission. My estimate for that was 0.4 s.
It was not profiled on the quiet machine. Under load, the gateway's 0.45 s of CPU in the request were half the decoding of 10 MB of JSON and half the reading of the sheet, one after the other, and the client's
encoding, the table's write and the barrier come on top.

| Change to the submission | Measured |
| --- | --- |
| The sheet is a part of a `multipart/form-data` body | Its JSON took 34 ms to encode, 26 to meter and 185 to decode, loaded. The form takes 37 ms to read. The experimental JSON v2 would have decoded it in 50 to 69. |
| `://` is counted in place of `s3://`, a lookup table finds a cell's end, the sort's comparison stops at the first difference, and the CLI reads the file at once | With the form, 0.90 to 0.97 s became 0.47 to 0.57: 75 ms in the CLI, 37 to read, 120 to parse, 25 to authorize, 165 to write the table, and 50 for the barrier and the claim. |
| The pages are compressed with S2 | Meant for those 165 ms. [five-commands.md](five-commands.md) has the result. |

A table of a million rows (63 MB) with 1,000 groups peaked at 625 MB in the gateway, 717 MB in the scheduler, whose budget for listed tasks is that of a listing, and 468 MB in the client.

## One large file, many regions

- The scheduler charged each task on another node for a whole copy, so 300 regions of 40 GB never left their two holders. It now charges a node once.
- A node keeps a fetched object for all of its tasks, with a checksum for each 8 MiB so that a task verifies only what it read. The cache of assets checks the whole file at each use, and keeps it for an hour.
- The scheduler assumes that copies follow each other at 100 MB/s, but they all start at once. They now go through the tree of assets, so a holder sends at most three.
- 300 tasks of 0.5 s over 300 MB ran evenly on six nodes (44 to 57 each), but took a median of 1.9 s, loaded: each verified the whole cached file beside its command and again after it.
  A check that began after a task needed it now counts for that task too, and a compressed file with an index is observed from 64 MiB. The gain of these two was not measured.
