# Joining a reducer's pieces, and the stderr of successful tasks

**Problem.** Two maps that printed `1` without a newline gave a single reducer `11`, while several reducers added the newline
to every piece, binary ones included. And grep says "binary file matches" only on stderr, which a successful task threw away.
The alternatives below were reasoned about, not built.

## Who decides that a piece is text

| Option | Cost |
| --- | --- |
| The writer scans its output and sets a flag in the result | Every byte of every output is scanned. A reducer that reads the inputs in place has no writer, and results stored earlier have no flag. |
| Sample the first kilobytes | A tar file of text, or a text with one late NUL, would be altered. |
| **Chosen: the reader looks at the last byte first** | A piece that ends in a newline costs one comparison, and for a piece above 1 MiB one more read of a block. Only other pieces are scanned, as they stream by, and the scan stops at the first byte that is not text. |

With several reducers the pieces are cut before they are stored, so the partitioner runs the same detector. The rule now [includes Latin-1](bugs/k12-latin1-records-merged.md).

## Where the summary of stderr is computed

| Option | Cost |
| --- | --- |
| `job wait` scans the results | 200,000 rows for every job, nearly always to find nothing |
| Shards count lines beside their row counts | Users' text in a row that every commit rewrites, on five replicas |
| **Chosen: the scheduler counts the outcomes** | Two fields in the outcome of a task that wrote stderr, and nothing otherwise. The final record keeps five lines. |

An outcome is derived from the committed row, so a second attempt is not counted twice, and a successor rebuilds the counts in the scan that it makes anyway.

Lines that name their input are all distinct, so the table must be bounded. Misra-Gries empties itself on exactly that stream,
and would show no example. Space-Saving overestimates, and would claim that a unique line was common. The table instead drops its rarer
half at 2,048 lines: counts are exact below that, and lower bounds above. In a test, a line that 1% of the later 10,000 of 20,000 tasks wrote is ranked first.

The stderr of a successful `--init` is not kept: it would belong to whichever task happened to be first in a sandbox.
