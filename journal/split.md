# One large input on many cores

One file ran on one core, 11 times slower than `parallel --pipepart` on 2 GB.

| Option | Objection |
| --- | --- |
| Pieces as the scheduler's tasks | Their number is known only after reading the file, so ordinals, counts, retries and successors would all gain a second level, on the main job's path. |
| One reader pipes to the workers | Decompression stays on one core, and input bytes would cross sites to the second holder. |
| The task's node divides the file, and runs or offers pieces | A lost node repeats the whole input, and pieces get only idle slots. |

Chosen: the last. The input stays one task with one result, so exactly-once needs nothing new. The second holder gets offsets and reads its own copy, verifies the range that it read, and may decline; after
any error the piece runs on the task's node.

A FASTQ record cannot be recognized from the middle: a quality line may start with `@`. So boundaries are counted, not guessed. With records of several lines, each chunk's newlines are counted first.

The first version counted all chunks in a pass of its own, which decompressed BGZF twice. Now a chunk is kept on disk between its count and its run. A piece that waits for an earlier chunk's count gives
up its slot; holding it would deadlock when the other holder declines that earlier chunk.

| `grep -c` over 0.95 GB on four cores, seconds (`scripts/bench-split`) | `parallel`, text | Text | BGZF, lines | BGZF, records |
| --- | --- | --- | --- | --- |
| Two passes, two runs | 1.3, 1.5 | (8.5), 1.5 | (5.4), 4.2 | 7.3, 7.3 |
| One pass, three runs | 1.4, 1.1, 1.0 | 1.5, 1.2, 1.3 | 4.2, 3.6, 3.3 | 4.5, 3.7, 3.6 |

I took the figures in parentheses for the cost of copying pieces to files. They were the store joining a fresh multipart upload; warm, the copies cost little.

The goal was 80% of `parallel` over the uncompressed file for 3 GB of BGZF. Text meets it. BGZF first reached 65% with an awk program (79 s against 51) and 21% with grep (25 against 5.3), in one run each. Inflating was the difference:
about 10 core-seconds for each GB of text in klauspost/compress, the same as GNU gzip, against 2.9 in `bgzip` with libdeflate.

A BGZF block is a small gzip file, so it now goes through the runner's whole-buffer decoder, and streams only if that refuses. In six alternating pairs the grep over 0.95 GB went from 2.5 to 5.1 s (median 3.6) to 1.6 to 4.6 s (median 2.2).
On 3 GB that gives 71% with awk (76 s against 54) and 33% with grep, again in one run each; on 0.37 GB, 76 to 108% with awk. So the goal is missed. The grep runs put decompression and copying at 8 of those 22 s. The rest is
unexplained, and within this machine's variation.

Pieces are cut in the node's own process, at its priority, although each holds a task's slot. Its effect on the node's read latency has not been measured.

## The gap, measured on quiet cores

With four cores to itself, `--split` over 1 GB of text as BGZF reaches 96% of `parallel --pipepart` with awk (9.4 and 9.5 s against 9.0 and 9.1), with no change to the splitting. So the
unexplained part was probably the shared machine; the 3 GB file was not run again. With grep it is 42% (1.7 s against 0.7). The node's profile is 66% inflating, at 2.6 s a gigabyte against
2.0 for `bgzip` with libdeflate, and grep needs 1.3. Even libdeflate and free copies would leave 0.83 s of CPU time on each core and 0.2 s of round trips, or 70%. The like comparison is `bgzip -dc | parallel --pipe`, which takes 3.1 s.
