# N1243: a fresh `.fai` was refused

**Found by** a model tester of the offset check of [N349](n349-index-of-another-version.md), which caused it. It was not released.

**Symptom.** A FASTA file with spaces in its sequence lines failed its task with `InputUnavailable`, beside the index that `samtools faidx` had just made.

**Cause.** The check computed the offset of the last base, and expected a base there and none after it. samtools counts no space as a base, so the offset falls short. htsjdk, seqkit, pyfaidx, sambamba and bedtools count a trailing one, so it points at a space.

**Fix.** The end of a sequence is compared only if the index counts every byte of a line but its terminator, and a last line with a space passes. A name is compared up to its first byte that is not printable ASCII, since htsjdk encodes such bytes twice and bedtools keeps a carriage return. A lone carriage return ends a line.
The line before the sequence is still compared in all of these files.

**Survey.** 819 fresh indexes were checked against their own data, with Debian 12's programs.

| Indexes | Writers | Data | Refused before | After |
| --- | --- | --- | --- | --- |
| BAI, CSI, TBI, CRAI, GZI | samtools, bcftools, tabix and bgzip, also with threads and `--write-index`; Picard and htsjdk; sambamba; bamtools; biobambam2; scramble | Empty references, no reads, one read, only unmapped ones, 400 references, reads of 70 kb, concatenated BGZF, CRAM 2.1 to 3.1 with several slices and references in a container | 0 | 0 |
| FAI | samtools, htsjdk, seqkit, pyfaidx, sambamba, bedtools | 32 forms of FASTA, with spaces, blank lines, CRLF, long or duplicate names, empty sequences and no final newline | 26 | 7 |

The seven are wrong indexes: they count a blank line or a final Ctrl-Z as part of a sequence, or give one sequence's bases to another. htslib 1.17 and later was not available.

**Cost.** Up to 1 KiB more in each of three reads.

**Tests.** `TestFreshIndexOfAnIrregularFASTAFits` and `TestIndexOfAnEditedFASTADoesNotFit`.
