# N771 to N775, N782, N880: sync deleted or copied the wrong files

**Found by** model testers of the clients and of field reports.

| ID | Symptom, always with exit status 0 | Fix |
| --- | --- | --- |
| N771 | A source with only empty mount points, markers or excluded names emptied the destination | A deletion needs one file in the source that is not excluded |
| N772 | `lane{1..4}` and `[[:digit:]]` matched nothing, so excluded files were deleted; `work*/**` also skipped `workflow.nf` | `glob.ParseExclusions` shares the braces and the translation of other globs |
| N773 | A kept file behind a linked directory was deleted if it had a second hard link | The walk knows each directory under all of the source's paths that resolve to it |
| N774 | A link that `reference/` excludes was deleted | A link is also matched as a directory, and kept if a key leads through it |
| N775 | A pattern that starts with the source's own path protected nothing | It is refused, unless one side has a subdirectory of that path |
| N782 | An interrupted download's partial file became an object | Uploads and assets skip it |
| N880 | `--delete` removed the partial file of another download | The pattern covers the random names too |

**Cause.** The deletion read maps that were filled for other purposes: every enumerated name, and the inodes that detect collisions, which leave out files with several links. Exclusions had their own matcher.

**Fix.** `deleteExtras` computes the deletions from the source's listing, the exclusions and the destination alone. `--dry-run` prints that list, and the run executes it. Copies still start during the enumeration,
because listing a million files first would delay them and decide nothing differently.

Keeping every inode that a key reaches was simpler, but never deletes an extra hard link. It remains only for files that the directory lists in another spelling.
For N775, refusing every pattern that starts with the directory's name would break `pkg/pkg/cache`. The check precedes the copies, since a download would otherwise replace the files that were meant.

**Cost.** One `stat` for each directory of the source. An empty source with nothing to delete now succeeds.

**Tests.** `TestSyncDeletesOnlyWhatTheSourceLacks`, `TestExclusionPatterns`, and `TestSyncMoveAndRemoveFollowTheirModel`, which checks 100 generated cases against regular expressions. See also [the list of deletions](../deletions-by-clients.md).
