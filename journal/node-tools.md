# Tools that differ between nodes

**Problem.** On a node with Debian 12's mawk and no gawk, the README's reduce printed `3e+09`, and the job succeeded. Tasks use their node's
programs, so any difference between nodes makes a result depend on placement. The alternatives were reasoned about, not built.

## Telling the user that awk is not gawk

| Option | Fault |
| --- | --- |
| Refuse the job, or avoid such nodes | A laptop without gawk could not run the README, and most awk programs are right under mawk. |
| A wrapper named `awk` that prints a warning | `2>/dev/null` hides it, `2>&1` puts it in the output, and `#!/usr/bin/awk -f` bypasses it. |
| **Chosen: the node searches the commands and small assets for the word** | It misses an awk inside an installed program or an archive, and warns for a comment. |

The warning becomes the last line of the result's stderr, so it reaches the summary with no new field. A node with gawk pays one atomic load for each task.

## Comparing nodes

A heartbeat carries a digest of the names and sizes of all programs on the tasks' `PATH`. Only when digests differ does the status fetch one node's list for each digest.
Asking a fixed list of programs for `--version` would miss the lab's own tools. Hashing contents would read gigabytes each minute. Modification times differ between
equal conda installations. Sizes can miss a rebuild that keeps its size, and say nothing about libraries.

## Assets

The check for CRLF read only the first line of a local file. It now reads the first 8 MiB of local and stored assets. It stays in the CLI, so that
the warning precedes a long job and covers a dry run, which uploads nothing. Programs that call the API directly get no warning.
