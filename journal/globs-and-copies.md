# Arguments that select keys, and copies that overlap

**Problem.** `s{1,2,9}.fq` silently omitted a missing sample, `s[1].fq` read `s1.fq` although `s[1].fq` existed, and `rm '*.tmp'` did nothing
and exited 0. `cp -r s3://b/run/ s3://b/` overwrote sources before it had read them. The alternatives were reasoned about, not built.

## Braces

The glob library treats braces as one wildcard, which is satisfied by any alternative. They are now expanded first, as bash does, and
a test compares 300 generated patterns with bash. Each alternative is then a named key or a selector, and gets the errors that those already had.
The cost is that `*.{fq,fastq}` is rejected when only one suffix occurs. Exempting braces after a wildcard would have let `*/s{1,9}.fq` skip a sample again.

## Names that look like patterns

| Option | Fault |
| --- | --- |
| Always a pattern; escape otherwise | A script that passes stored names reads other objects. |
| A stored name always wins | One stray object named `*.fq`, which `cp x 's3://b/*.fq'` makes, would hide all other inputs. |
| Try the whole literal reading first | `**/*.{a,b}` would scan the bucket once more for every job. |
| **Chosen** | Brackets and braces before the first wildcard are literal if keys have them. A stored name with a wildcard is rejected if it matches anything else. |

An ordinary glob pays one point read at submission. These lookups precede the pin, so they only choose the reading: the
inputs are still those of one instant. `**/s[1].fq` remains a pattern. Keys that the user may not read count as absent.

## rm

Applying the same rule to `rm` is wrong: the second run of `rm 's[1].fq'` finds no such key, reads it as a pattern, and deletes `s1.fq`.
So `rm` expands only with `--glob`, and otherwise says that it deleted nothing.

## Overlapping copies

Copying shallow keys first would read each source before it is overwritten. But an interrupted copy is resumed by repeating it, and the
repetition would copy the overwritten sources over the only good copies. So `cp` refuses, after one listing of the only subdirectory that can map into the source.

## Two keys, one file

Comparing folded names would have to guess the file system's rules, and misses linked directories. Instead `cp` remembers the inode of each file
that it has written or kept, and never renames over one of them.
