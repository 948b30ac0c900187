# N603: `sort -u` on long lines can take minutes (open, not reproduced)

**Found by** a model, which listed it without its input.

**Attempt.** GNU sort 9.1 ran outside Mobula with `OMP_NUM_THREADS=1`, for 70 s on generated inputs from a pipe: 2 to 100 lines of 0.4 to 1.3 MB that were equal, similar or random, among up to 200,000 short ones,
in two locales, with `RLIMIT_RSS` from 16 MiB to none. The slowest `sort -u` took 0.8 s. On four inputs of up to 200 MB, eight threads saved at most 18%.

With `-V`, and with `-f` or `-d` in a UTF-8 locale, some inputs took over 5 s. Most had a few long lines among 200,000 short ones, so a comparison probably costs the longer line's length. That may be what was seen; it was not compared with eight threads.

**Test.** None, because no input is known on which the variable makes the difference.
