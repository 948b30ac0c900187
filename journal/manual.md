# The manual's structure

**Problem.** The pages had grown from 37,000 to 51,000 words, and the changelog to 8,400. Each change had added its exceptions to the nearest sentence.
A researcher met the runner's internals on the sandbox page, and an operator met the list of mutants among the guarantees.

| Option | Outcome |
| --- | --- |
| Shorten every page in place | Little gain: most sentences state a limit or a reason that still holds, and plainer sentences are longer |
| Split by reader | Chosen. `execution.md` and `testing.md` took what only a developer needs, and scheduling moved to `architecture.md` |
| Keep every fix of versions 2 and 3 in the changelog | Rejected. It keeps the changes with an upgrade step that still holds; the rest is in the history and in `journal/bugs/` |

| Page | Words before | After |
| --- | --- | --- |
| `jobs.md` | 4,100 | 3,300 |
| `pipelines.md` | 2,900 | 2,300 |
| `sandbox.md` | 6,300 | 3,200, and 2,700 in `execution.md` |
| `guarantees.md` | 4,200 | 1,700, and 2,400 in `testing.md` |
| `CHANGELOG.md` | 8,400 | 4,300 |

The pages' total fell by only 4%. The rewrite also found text that no longer held: a failure code for a mangled integer of awk, a step that began with "Otherwise"
after its condition was gone, and upgrade steps of version 3 that version 4 reverses.

**Review of the cuts.** A script listed each earlier sentence of which under 62% of the word trigrams remained in any page: 16,000 words, which were then compared with the pages.
Nearly all were rephrased, superseded, or past figures. Restored were what the five commands run, the round trips of a job, one upgrade step for `--init`, and about a dozen limits and reasons, such as
the group that can read the store's files and the joint configuration of a replica's move. One figure was wrong, the fan-out of an image's tree.

**Tests.** One test checks every documented command and flag against the command tree, and another runs the first examples on a cluster. The pipelines have their own.
Neither checks the values of flags, nor the operators' procedures, which `test/topology` and `test/operations` repeat in Go.
