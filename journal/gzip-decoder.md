# The gzip decoder

## Problem

There were three decoders, each with its own framing: the filter's, for 256 KiB in memory; klauspost's in the check of inputs; and a mix of both in `--split`.
The first did about 570 MB/s, the last 240, and igzip 670 on the same data. None could feed a task from a large file.

## Roofline

A match needs two table lookups, each of which waits for the shift of the one before: about 14 cycles. Whether the next symbol is a literal or a match cannot be predicted, and each miss costs as much again.
One lookup for each match and no branch would take 7 cycles. With the 5 to 6 bytes of a match in DNA, that is about 2 GB/s at 2.6 GHz.

## Options

| Option | Result |
| --- | --- |
| Go without bounds checks | Tried [earlier](runner-filters.md): no gain, since the chain of loads is the limit. |
| igzip or libdeflate through cgo | Not built. The binary has no C, and the runner starts before the runtime's other threads. |
| Two BGZF blocks interleaved | Not built. It hides the latency but not the missed branches, and does nothing for plain gzip. |
| **One table for a length and its distance together** | Chosen. |

In sequence data both codes are short, so they mostly fit in 11 bits together. An entry then describes a whole match, or up to two literals. A literal is a copy too, whose source is the entry itself, selected by a conditional move.
What remains for a branch is a match that is long, overlaps itself or has long codes. Codes beyond the tables and the ends of blocks return to Go, which is also the whole decoder on other processors.
A load from the output for a literal, with its result ignored, was rejected unbuilt: it would overlap the previous store, and wait for it.

The table is built by doubling, so its cost is the number of distinct entries. That and the two plain tables are 2% of the time for gzip's blocks, and 12% for BGZF's.

## Numbers

MB of output a second on one core of a loaded AMD EPYC guest (load average 25). `BenchmarkFiles` reads from memory and includes the CRC. `igzip -t` is the mean CPU time of five runs, with its start and its reads.
The files have 18 to 21 MB, and the sequence files are synthetic.

| File | igzip | This |
| --- | --- | --- |
| FASTQ with 4 quality values, `gzip -6`; `gzip -1`; `bgzip` | 900; 630; 780 | 1,620; 1,320; 1,410 |
| FASTQ with 40 quality values | 490 | 1,080 |
| VCF | 980 | 2,000 |
| Go source | 880 | 1,670 |
| An executable | 460 | 880 |

The earlier decoder against this one, for files of 64 KiB: 473 and 1,010 at level 1, 626 and 1,640 at level 6.

The width of the table, as the best of three alternating runs at a load average of 150:

| Bits | 10 | 11 | 12 |
| --- | --- | --- | --- |
| FASTQ, `gzip -6` | 1,620 | 1,580 | 1,370 |
| FASTQ, `gzip -1` | 1,350 | 1,480 | 1,200 |
| BGZF | 1,370 | 1,290 | 1,170 |
| Go source | 1,490 | 1,610 | 1,200 |

Ten and eleven are equal within the noise. Twelve bits fill the L1 cache.

## One definition of an intact file

The reader has the rules of the [check](damaged-inputs.md), BGZF's included, so a file that any user of it has decoded needs no second pass.
`--split` thereby became stricter in one case: it refuses a gzip member that follows a BGZF block other than the EOF marker, as the check always did.
