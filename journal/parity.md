# Parity inside a copy

**Problem.** A repair reads 3.3 TB from last copies. At a disk's rated limit of one unreadable sector in 10^15 bits that meets one with a chance of 2.6%, and 24 repairs a year lose an object
every 19 months: over a thousand times as often as a double failure of nodes. A test that flipped one bit of a last copy showed the loss.

## The code

| Option | Space | Corrects | Result |
| --- | --- | --- | --- |
| Two copies in each site | 100% | Anything | Stays a bucket's option |
| Reed-Solomon, 200 + 2 blocks of 64 KiB | 1% | Any two blocks of 12.5 MiB | Not built. Chunks of 1 MiB arrive in any order, and the parts of an upload share a file, so a group would need a second pass over the disk |
| One XOR sector for each chunk | 0.4% | One sector | Not built. Bad sectors tend to have bad neighbors |
| Three interleaved XOR sectors for each chunk | 1.17% | Any 12 KiB run of sectors | Chosen. It is computed where the chunk's CRCs are, with `subtle.XORBytes` |

The CRC of a 64 KiB block does not say which sector is wrong. The correction tries each run of up to three sectors, 64 candidates for a block, and accepts the one that passes that CRC.
A wrong one passes with a chance of 1.5 in 10^8, and the CRC-64 of the whole blob checks each repair again. That saves a CRC for each sector.

Because every correction is verified, parity needs no order of writes. A large copy syncs it beside its other two files, and a segment when it is sealed. The scrub rewrites it if it differs, which also gives it to old copies.
A segment's parity follows its records once a second, from the page cache, outside the group commit. Old segments get theirs at one a second.

## The parity of a segment

A segment grows, so its last chunk's parity changes. The first form computed that chunk again from the file at each extension, and the whole segment after a crash. That replaced good parity by the parity of
damaged bytes (N790). The rule is now that stored parity is only extended by the appended bytes, or replaced where all live records of the chunk pass their checksums. After a crash that needs the size which it covers.

| Option | Result |
| --- | --- |
| Assume that the parity covers the whole segment | Wrong for the last chunk after any crash under load. It remains for files of format 4, with a renewal after the recovery |
| Infer the size from the syndrome | Not built. Three bad sectors leave no intact stripe to compare, and the boundary may lie inside the damage |
| The size in a file of its own | Not built. A crash between the two writes would apply the same bytes twice |
| Compute the parity in the group commit, from memory | Not built. It would protect the first second too, but puts a second file on the write path |
| Eight bytes after the last chunk's parity, in the same write | Chosen |

A power loss can still separate that trailer from its parity. The renewal after the recovery repairs that, unless the same chunk also has a bad sector.

## When it is used

| Option | Result |
| --- | --- |
| Write the corrected sector back | Rejected. A task reads the store's file directly, and the node verifies it afterwards. A correction in between would pass a result that was computed from the damaged bytes |
| Correct in every read | Built first. The reader then never learns of the damage, and the tests of the switch to another copy passed without switching or timed out. On a real disk it would also reread a failing area while an intact copy exists |
| The reader asks again, once every copy has failed or is silent | Chosen |

## What is left

Damage of more than 12 KiB in one mebibyte, or of two sectors in one stripe, is not corrected. A small copy is unprotected for its first second, and after a power loss for the seconds of writes whose parity was not on the disk, until the next start renews it.
A last copy with a bad sector in its CRC file, which has about one sector in 1,700 at the mean size, is restored from its own data as before.

## Under load

`scripts/measure-operations MOBULA sectors` empties all storage nodes of one site, overwrites one sector in each MiB of the other site's segments, and starts the main job with the repair. So every bad sector is in a last copy.
In one run on 32 cores, with 200,000 inputs and 4,428 sectors, the job took 9.5 s against 2.6 s, and every answer was right. None of 14,226 writes failed, their p99 was 245 ms against 101, and `fsck --verify` was clean within 40 s.
The sectors hold wrong bytes; reads that fail with EIO are covered only by the store's own tests.

The soak and the simulation have the same fault as `bad-sectors`, which detects the mutant `no-parity` in its first seed. Its first form waited up to 75 s for a file to damage, because the forced collections keep
all small copies in the newest segment, whose parity still changes. It now stores a large copy and seals the segments first.
