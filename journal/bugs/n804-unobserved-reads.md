# N804: reads that the observer missed were not verified

**Found by** a model tester of large objects, for `mremap`. A model reviewer suspected the failed `lseek`, and a model developer found the others by reading (N926).

**Symptom.** A task read damaged bytes of a compressed input, and the job succeeded. The node verifies only the observed ranges.

| Way to read | Cause | Fix |
| --- | --- | --- |
| A mapping that `mremap` has extended | The filter did not stop there | It does, and a file's mapping that grows counts to the file's end. Doing so for each `mmap` would fail a program that maps only the header of a truncated file |
| `read` after an `lseek` that has failed | The offset was taken to be the target | An offset below the expected one counts from 0 |
| The same, if another thread stops before the `lseek` has run | That stop moved the cursor back | A seek stays pending until its thread's next stop. This race has no test |
| `mmap` with `MAP_DENYWRITE` | The filter took it for the linker's | Every mapping of a file stops |
| An undumpable process that exits or executes without a `close` | `/proc` refused, and the error was ignored | All files count as read |
| A process that SIGKILL takes past its exit stop | Its offsets were never seen | All files count as read. This race has no test |

`remap_file_pages` needs a shared mapping of a writable file, and a clone of extents cannot leave the overlay, so neither needs a stop.

**Cost.** Four more stops for each library, only while reads are observed. `samtools --version`, three alternating runs of 150 tasks on one core of a shared machine at a load average of 90: the runner took 3.4 to 4.4 ms of CPU time before and 7.1 to 8.2 ms after, beside the program's 15 to 16 ms.

**Test.** `TestEveryWayToReadAnInputIsObserved`.
