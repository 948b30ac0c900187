# Inputs that were not the ones meant

Seven bugs let a job succeed with other inputs, another order or other record boundaries than the user meant: N355, N357, N352, N356, N353, N362 and N370.
All times are from a loaded machine, on four cores that also ran other tests.

## The written order (N355)

A task was `BUCKET NUL KEY`, and rows sort bytewise, so `--inputs-from` came out sorted and each value stood beside another sample's name.

| Option | Objection |
| --- | --- |
| Sort the results when they are read | Every reducer and `job cat` would need the whole list, and memory for all rows. |
| Keep the list in the plan | 2,000,000 names in the job's record and in each session. |
| Number all tasks densely | A prefix's count is known only after all shards have been scanned, so no task could start before that. |
| A position for each selector and named key, stored in the pins | Tasks still run in the order of their keys, so result rows overlap. |

Chosen: the last. A task is a position and a name. The scan of a pin gives each key the smallest position that selects it, so the scheduler holds no list.
Position 0 is encoded as no bytes, and any other as `0xff` and four bytes. So the rows of formats 1 to 3 are those of position 0, nothing asks for a plan's version,
and a job over one prefix writes the same rows as before. `--reuse` matches by the name alone. A source of tasks that is no listing needs only to assign positions and names:
the shard derives an output's key from any name.

A batch of a shuffled list spans all positions. Every row would be open in every page of a scan, which is quadratic. So a row now ends at each multiple of 65,536 positions.
That was reasoned, and the variant without it was not timed.

| 2,000,000 shuffled absent keys, one run each; CPU seconds of all nodes | Version 3, sorted | Written order |
| --- | --- | --- |
| Submission | 37 | 36 |
| The job, and the summary of its failures | 103 | 123 |
| `job results` | 18 | 36 |
| Largest peak of one node, MiB | 1,505 | 1,059 |

The scan of a prefix gave 390, 384 and 316 thousand rows a second before, and 459, 340 and 233 after, in alternating runs with the same allocations. The load hides any difference.

Braces had expanded `{3..1}` upwards, which the sorting had hidden.

## Leading dots (N357) and trailing slashes (N352)

doublestar has no rule for dots. Matching element by element would have been a second matcher. But each element of a pattern that starts with a literal dot consumes exactly one such element of a key.
So a match is hidden if and only if the key has more of them than the pattern. The count is taken before the translation, which puts a slash inside negated classes. 5,000 random patterns agree with bash.
`lane*/` is a glob of prefixes, so only the directory is tested, as with `lane{1,2}/`.

The scheduler's scan counts the hidden keys, because a count at the submission would list every input twice. They [are pinned](bugs/n357-hidden-count-missed-keys.md) too.

Whether a key that ends in a slash is selected depends on its size, which Apply does not know. Such keys are all pinned, and the scan leaves out the empty ones.

## A job's own outputs (N356)

| Option | Objection |
| --- | --- |
| Reject any overlap of the inputs and a destination | Refuses `x.bam` to `x.bam.bai` in one directory. |
| Leave the outputs out silently | Another guess. |
| A digest of the arguments in each output | Bytes in every record of every job. |
| Follow the provenance to a digest in the job's record | Needs a scan at the submission, and the record. |

Chosen: the last. A removed job keeps a record for its provenance anyway, and a retry copies the plan. The shards scan the snapshot itself, only under a destination that a selector can reach,
and return one key for each job. Below `--output` only a selector that can match a job's ID counts, so `--output s3://lab/` with the input `s3://lab/data/` costs nothing.
Publishing into the inputs' directory costs one more scan of it, within the submission's timeout.

## Sidecars (N370)

A glob with `--sidecar` pinned its whole directory. The pin now has the suffix rules, and covers a key if a rule derives it from a matching name. Apply still tests only the directory, and the leader's cleanup decides exactly.
The input lies in another shard, so its existence cannot be tested: a rule with an empty new suffix, such as `.bai=`, still covers every name that the glob would match with the old one (N460).
That costs space and no result. A fix would narrow the pin to named keys after the inputs have been listed, which needs a new log command and a row for each input.

## Printed outputs (N353)

`job cat` uses the reducer's joiner. A resumed stream gives an offset, which now depends on which earlier outputs gained a newline. The gateway fetches the skipped small outputs again.
Of a large one it reads the last byte, and if that is no newline, the bytes up to the first NUL. A single output stays exact, since nothing follows it.

## Old results (N362)

Version 2 accepted truncated inputs, and version 3 accepted crashes in scripts, lost links and cut records. No field of a result shows whether that happened, so none before version 4 is reused or kept by a retry.
That replaced three narrower rules. The cost is one full run. A job that is running during the upgrade keeps the results that it has committed.
