# A task's named files

Version 4 replaced the claims and copies of this section with [reservations](file-reservations.md).

A task had one output, so a BAM, its index and its statistics needed a tar, two more jobs and copies. Named files lie in other shards than
the task's result, and three things must hold: all come from the attempt that counts, a failed task has none, and a conflict replaces nothing.

The options, compared by reasoning:

| Option | Objection |
| --- | --- |
| The node writes the files, and then its result | Attempts mix their files, and a cancelled or failed task leaves some. |
| A manifest, written if absent, picks the attempt; its node publishes before the result | Nothing fences a node when the job ends, so a cancelled task can still publish. A conflict needs a visible rollback. |
| Commit the result, and then copy | A conflict is found after the task has been recorded as succeeded. |
| Reservation rows in the shards, which link the blob invisibly | Exact, even against S3 writers. But repair, orphan collection, fsck, drains, bucket deletion, backups and the models each gain a kind of record, beside the main job's apply path. |

Chosen: the third, with a reservation before the commit, built from ordinary objects. The node stages files in the hidden bucket under random names, so repair and
collection already cover them. The scheduler, which alone decides a task's result, checks and reserves the keys, commits, and copies each file on its own nodes: hard links above 1 MiB.
It deletes the staged object last, so a successor knows what is left to do, and the shard applies each copy [once](bugs/n1-files-published-twice.md). A task without files pays for one flag test.

- Within a job, reservations are a map in the scheduler. A successor needs no copy: it finishes the committed publications first, and then provenance says which job wrote a key.
- My first version had nothing between jobs. Two submissions of one command run in step, so both would pass the check, and a BAM of one could get the index of the other.
  Hence claims: hidden objects, written if absent, in the order of the names so that one task wins all. `--overwrite` needs none.
- The check must follow the reservation, because a key is released once it is written. It also precedes it, or a task that is doomed by an existing object could make a healthy one fail.
- A conditional write was not enough against a superseded scheduler. One that was paused for 4 s in the middle of its copies resumed after the job's end and a `rm -r`, found the keys
  absent, and brought 4 to 71 of 600 files back, in 5 of 10 trials. Its conditions now carry its epoch, which each shard already has from the successor's fence.
- Staged files of a conflicting task are deleted only after its failure has committed. Before that, a successor may adopt the attempt, and would take the missing files for published ones.

Measured on a local cluster of 4 storage nodes, all on four cores, 20 ms between sites, one run each:

| Job | 16 requests at once for each task, staging inside the slot | 256 for the job, small files staged after the slot is freed |
| --- | --- | --- |
| One task, 5,000 published files | 53 s | 9.8 s |
| 2,000 tasks, one published file each | 15 s | 18 s |

I expected the freed slot to help the second row. It did not, because those cores were full: the same tasks take 9 s if they write to the working directory, and 13 s if their files stay staged. A file costs three
to five ordinary writes that nothing batches. That suits thousands of BAMs, and is far from the main job's rate; reservations in the shards' batches would be the way there.

Later the same 2,000 tasks took 3.0 to 3.1 s on four cores, after changes to the tasks' start and to the commit path. A profile had shown no hot function: at these rates nothing
is batched, and the five replicas' messages and wake-ups for each entry were most of the CPU time. So small files now wait for their node's group of stored outputs, and a
publication skips the two reads that its reservation has just made. Together, one run each: 3.1 to 2.2 s for files of a few bytes, and 3.0 to 2.9 s for published files of 20 KB; the metadata nodes' CPU time fell from 4.9 to 3.1 and 3.8 s.

What this gives up: an S3 client can write a key between the check and the copy, a few round trips. The copy is conditional, so that object is kept, and the job fails with an error that names it.

# Reuse

Two results are interchangeable if the plans' digests and the inputs' fingerprints agree. The digest covers commands, `--init`, variables, sidecar rules, the split, the partition count
and the assets by content, since local assets are uploaded again and again. The fingerprint is 8 bytes in each row, over the versions and checksums of the input and its sidecars; listing those
versions would have cost 34 bytes for each, five replicas over.

Succeeded jobs deleted their map outputs at once, which would have left `--map ... --reduce ...`, the commonest job, nothing to reuse. They now stay for 7 days. Keeping such jobs in the schedulers'
active list would have made every scan longer, so a sweep of the hidden bucket's prefixes expires them. It also collects files that attempts staged in vain.

A reused file that already has its `--publish` key stays untouched. Treating it as new would have made the intended use, the same command over more samples, fail with conflicts.

# The main job

Each small task gained about 17 bytes in its result, a fingerprint and a registration for logs. `mobula bench job --inputs 20000 --write-rate 0 --runs 2 --costs` on four cores, alternating, second run of each:

| | Job, s | Node's CPU for a task, µs | Runner's |
| --- | --- | --- | --- |
| Before | 7.0, 11.8, 7.4 | 196, 309, 210 | 389, 575, 400 |
| After | 6.1, 6.7, 7.4 | 183, 194, 216 | 349, 374, 397 |

Any difference is below this machine's noise.
