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

## Declared formats (K17, N251, N358)

A header reached only the first piece, so the node guessed from the first lines whether there was one, and from the command's text whether it mattered. About ten fixes of these guesses left both wrong answers and false refusals,
and a newline in a quoted field was always a boundary. Now the user declares the format, its header starts every piece, and the guesses are deleted.

| How to find a CSV boundary from the middle | Objection |
| --- | --- |
| Try both states and keep the one that parses | A guess; quoted text can look like rows. |
| The parity of the quotes | One `5" disk` inverts the rest of the file, and then cuts only inside quotes. |
| One pass on the task's node | BGZF is inflated on one core, and then again. |
| A parser of three states, run over each chunk from each of them | Three runs for each delimiter. |

Chosen: the last. It generalizes the count of newlines: a chunk's summary maps its start state to its end state, so both holders still work in parallel. The same parser serves TSV, where a quote may mean nothing:
a newline outside quotes is a boundary in both readings. If the header has both commas and semicolons, a boundary must hold with each.

| Summary and cut of 256 MiB in memory, one loaded core, three alternating runs | MB/s |
| --- | --- |
| FASTQ, version 3 | 4,051; 3,486; 2,803 |
| FASTQ | 5,207; 3,264; 4,264 |
| CSV without quotes | 3,925; 2,511; 4,077 |
| CSV with a quote in every 7 bytes | 184; 247; 289 |

FASTQ is cut after a multiple of eight lines, which keeps alternating mates together whatever their names, and one read later if the names show that a single read has shifted the pairs.
SAM and FASTA are cut where the name changes. That takes one more record into the earlier piece, so a FASTA file of two chromosomes is one piece.

What was wrong at first:

- The header was read with commas and semicolons at once. The wrong delimiter opened a quote, and the header swallowed rows. The seeded test found it. Each delimiter now reads the header by itself.
- The second holder verified one range around all its reads. With the header, that would have been the whole file up to each piece. It verifies each range.

A table without a header cannot be told from one whose columns are named by numbers, so it is declared too, with `--no-header`. A plan of version 3 without `--record-lines` declares nothing, and runs each input as one piece.

## The header of a table

The first rule for CSV and TSV still chose the header among the leading lines by their field counts. A comment with one comma above two columns, a `sep=;` line, a title above two columns,
and a `#` header above a row without its optional column each dropped or repeated one row in each piece, and the job succeeded.

| Rule | Objection |
| --- | --- |
| The `#` lines and the record after them | Repeats a data row under a `#chrom` header. |
| Always require the number of lines | Safe, but the common table with one header line needs a second flag. |
| The first record, or `--header-lines N`; content can only refuse | Refuses some valid tables: R's row names, columns named by numbers, `NA` in the first row's only numeric column. |

Chosen: the last. A wrong sign now costs one flag instead of a wrong count. A table of text alone that lacks a header, or has a title as wide as its rows, is identical to a table with one header line, and is split as one.

## Tables without numbers

Such a table shows no sign if it lacks a header. One more sign was considered: a field of the first record that recurs in its column. It would refuse an ordinary table whose column `smoker` has
the values `smoker` and `non-smoker`, and still miss one of unique names. So version 4 took `csv` for a declaration that the first record is the header. [Now](bugs/k17-first-row-of-text-was-a-header.md) such a table needs a flag.

## The comparison with GNU parallel

`scripts/bench-split` compares `--split 64MiB --record-lines 4` with GNU parallel over 1 GB of FASTQ. These are seconds on four cores of an AMD EPYC guest,
which also ran the whole local cluster, with cached inputs; two runs each. They omit the verification of the input and the pieces after their commands, and are from a decoder of a third of the present speed.

| Command | `parallel --pipepart`, uncompressed | `bgzip -dc \| parallel --pipe` | `--split`, BGZF |
| --- | --- | --- | --- |
| awk counts G and C | 9.0, 9.1 | 11.4, 11.7 | 9.4, 9.5 |
| `grep -c` | 0.7, 0.7 | 3.1, 3.2 | 1.7, 1.8 |

Each GB of text costs 2.7 core-seconds to decompress and cut, and 0.9 to write as pieces. grep itself needs 1.3, so it stays far below its rate over uncompressed files.
