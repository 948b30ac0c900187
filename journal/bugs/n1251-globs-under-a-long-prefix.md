# N1251: many globs under a long prefix listed nothing for minutes

**Found by** a model developer, as a lead: a job with 400 globs had no task after 4.5 minutes.

**Cause.** Globs without a literal of their own, such as `*/?[1][2]_*.fq`, escape the index of literals, so each is tested against each key. Every test compared the prefix again, rune by rune, although the caller had checked it.

**Fix.** The match starts after the prefix's last slash, in the shards and in a table's listing.

A dry run with 400 globs over 20,000 keys, on real processes with four cores of a busy machine, once each:

| Prefix | Globs | Before | After |
| --- | --- | --- | --- |
| 900 bytes | Each with a literal, as arguments / in a sheet | 1.4 / 2.4 s | 0.9 / 1.5 s |
| 900 bytes | Without one | 17.7 / over 100 s | 0.9 / 5.8 s |
| 6 bytes | Without one | 1.5 / 2.4 s | 0.5 / 1.6 s |

The time for such globs still grows with their number times that of the keys.

**Test.** `TestMatchAfterPrefixEqualsAMatchOfTheWholeKey` shows that the result is unchanged. The time has no test.
