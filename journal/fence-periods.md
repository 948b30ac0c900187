# Fences that expire by period

## Problem

A fence was a row under a random key and a second row in the order of expiry, and 45 minutes later two tombstones. A delete stores two fences, its own and that of the version.
At 15,000 writes a second with deletes, a shard holds about four million, and each flush overlaps all of them, so every compaction rewrites old ones.

## Options

| Option | Result (reasoned, except the last) |
| --- | --- |
| The expiry rows in chunks, like [the garbage log](garbage-log.md) | Two rows instead of four, and the same compactions |
| Periods of 5 minutes | Less overlap, but a false positive of the key filter costs ten lookups |
| Periods of 45 minutes | Two lookups, and up to twice the space |
| Periods of 22.5 minutes in the key, each ended by one range deletion | Chosen: one row, at most three lookups, and a quarter more space on average |

The key filter has a fence under its key without the period, so a new request still costs one probe and no read. An extended fence is written again in the current
period, and hides the earlier row. The header has each period's latest signing time, which stands in for its fences once they are gone.

By itself this took a PUT with its deletion from 8.2 to 6.7 rows, and its table bytes from 750 to 610, before any fence had expired. The change in CPU time was within the noise.

## Cost

A fence lasts 45 to 67.5 minutes. The promise was "at least 45". The fences of format versions 1 to 3 expire as before.
