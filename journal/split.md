# One large input on many cores

One file ran on one core, 11 times slower than `parallel --pipepart` on 2 GB.

| Option | Objection |
| --- | --- |
| Pieces as the scheduler's tasks | Their number is known only after reading the file, so ordinals, counts, retries and successors would all gain a second level, on the main job's path. |
| One reader pipes to the workers | Decompression stays on one core, and input bytes would cross sites to the second holder. |
| The task's node divides the file, and runs or offers pieces | A lost node repeats the whole input, and pieces get only idle slots. |

Chosen: the last. The input stays one task with one result, so exactly-once needs nothing new. The second holder gets offsets and reads its own copy, verifies the range that it read, and may decline; after
any error the piece runs on the task's node.

A FASTQ record cannot be recognized from the middle: a quality line may start with `@`. So boundaries are counted, not guessed. With records of several lines, a first parallel pass counts each chunk's newlines.
