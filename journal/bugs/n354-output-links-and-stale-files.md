# N354, N351, N349: files that were not the ones meant

**N354, links.** A link in `$MOBULA_OUTPUT_DIR` was skipped with a note on stderr, which other lines displaced. A merge had 190 of 210 rows, with exit status 0.

| Option | Objection |
| --- | --- |
| Fail every link | Linking an input that has passed a check is an ordinary way to write a step |
| The node resolves the link under the sandbox's root | It would repeat the mounts and the permissions, as another user, and `/tmp` has been emptied by then |
| **The runner copies the target before it resets the directories** | Chosen |

The runner has the task's mounts and user, and its capabilities are lowered. What remains its own is `/proc/self`, so it refuses magic links and files of procfs: `/proc/self/exe` would be the node's binary.
All copies are made in a separate directory and renamed at the end, or a link to a directory of the output would meet half-made copies.
Hard links were stored already, but shared one charge, so 10,000 names of one file passed any disk limit. Each now counts in full.
A task without output files pays for one more listing of an empty directory, and one with files for a `stat` of each. A linked input is copied once more on the node's disk; passing the stored copy on would save that.

**N351, stale files.** With `--reuse --overwrite`, an input whose file had changed its name had two files. The deletion that retries already had now covers the reused job.
A file that was reused in place has the provenance of a still earlier job, so the test is the input's URL and the bytes. My first version went back along the reused jobs to the last one that had succeeded.
That missed an input which a run had left out, and a script that passes one ID to every run. Now the prefix is listed, and the provenance of the files that the job does not have names the jobs to consult.
Provenance alone would not do, because another step may publish files of the same input there. So such a job must be in the chain of reused jobs or have the same leading maps, and its results must list the key.
That costs a listing of the prefix, a read of each foreign key, and a scan of each such job's results. Until the phase ends, both files exist.

**N640, files of reducers and of edited rows.** After a sample was renamed in the sheet, `typo.bam` stayed beside `A.bam`, and the next step counted both. Reducers' files were never deleted.
A reducer or group now loses its files like an input, matched by the group's value and not its number. The phase must be unchanged, since another reduce command over reused maps is a second analysis,
and no task may have failed, since `--allow-partial` would delete what that task contributed. For rows that a sheet no longer has:

| Option | Objection |
| --- | --- |
| Delete their files | A sheet cut down to one row for a test would delete the cohort, whose reads may be gone |
| Delete them if a new row has the same objects | Infers a rename. Rows share objects, or have none |
| Reject the submission | An edited row usually writes the same names again, which is known only afterwards |
| **Fail at the end, and name the files** | Chosen. No work is lost, and a job with `--after` does not start |

Only jobs whose chains of `--reuse` meet count, so batches with the same commands can share a prefix. Listings keep the rule of version 3, where a run over a subset is usual. Each such job lists its prefix once more for each stage.

**N660, files of removed jobs.** That check read the earlier jobs' results, which `job rm` and `job-retention` delete, so two sheets mixed again with exit status 0. Removing a job in the middle also cut the chain.
A tombstone now keeps the reused and the retried job's IDs and its prefixes, and a removed job's files are those with its provenance outside its stdout directory. That takes a second listing, only if a connected job has been removed.
Keeping the results instead would defeat the removal. Provenance alone for all jobs would miss a file that an unrelated job has rewritten with the same bytes.

**N602, replaced files of removed jobs.** The deletion read results too, so an input or reducer that ran again kept a removed job's file, and so did a retry after a removed retry.
It now uses the provenance of such a file, which a client's copy or overwrite does not carry. A tombstone keeps the map digest and a digest of each stage, and a reducer's file names its group, so the same rules decide as for a kept job.
Failing for every removed job would have needed no new field, but `job-retention` would then fail each run over a subset of the groups. Only a tombstone of version 3 leaves the prefix and the stages unknown: the job then fails, and names the files.

**N349, stale sidecars.** All files had the time 2000-01-01, so that no index looked older than its data. That also hid the warning of samtools for an index that was stale.
An input and its sidecars now have their objects' times, and the files of one task are published with one time. A task's description grows by 7 bytes.
An index that was uploaded before its BAM now draws a false warning. On a kernel without overlay metacopy the time is set on the stored inode, which copies of an object share, so concurrent tasks over two such copies can see each other's.
