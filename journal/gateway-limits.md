# What one client can occupy on a gateway

## Problem

- A JSON body was decoded whole before any limit applied: 64 MiB of `{},` took 4.2 GiB.
- The limiter counted a request, and its latency, while it waited for its client. A few slow completions lowered the limit to
  512, and 600 slow uploads then kept an idle gateway from admitting anything.
- All large requests shared one pool, so 512 slow uploads made it refuse listings.
- Only the S3 body reader set a deadline. A rejected request and a JSON request could stall forever.

## Options for sharing memory (reasoned)

1. *Evict the slowest client when memory runs out.* It needs no accounts, but 600 honest slow clients would evict each other with
   every retry, and none would finish.
2. *A fixed share for each user.* One user alone could use only that share, and that user's own listings would still fail.
3. *Dynamic thresholds, by user and purpose.* Chosen. An account may hold three times what stays free, so the first gets 1,536 MiB,
   the next 384, then 96. A large upload reserves its 4 MiB only after 64 KiB have arrived, and a document as its bytes arrive,
   so a declared length reserves nothing.

A request that waits for its client counts toward no limiter, and that time is left out of its latency.

## Documents

The decoders' memory follows the number of values more than the bytes, so both are counted while the body is read. Peak
resident memory of the gateway, one run each:

| Body | Peak, MiB | Reserved for one, MiB |
| --- | --- | --- |
| 64 MiB of `{},` (refused at 10,000 objects) | 35 | under 1 |
| One string of 255 MiB | 804 | 1,020 |
| 1,990,000 inputs in 253 MiB | 1,270 | 1,390 |
| Eight of those at once | 1,524 | |
| 64 XML bodies at once, each with 1.6 million attributes | 1,657 | 241 |
| 64 XML bodies at once, each with 200,000 elements | 1,003 | 87 |

The old limit of 512 MiB for a submission could not fit the budget, so it is now 256 MiB.
