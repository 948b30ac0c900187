# N265: `--split` separated interleaved mates

**Found by** a model tester of jobs, as a lead.

**Symptom.** A map that pairs consecutive reads found 163,178 of 300,000 pairs.

**Cause.** A piece of FASTQ could start with any read.

**Fix.** The default record is two reads, in any FASTQ, so no naming convention has to be recognized. Unpaired reads between the pairs still shift them; no fixed count of lines suits such a file.

**Test.** `TestSplitKeepsInterleavedMatesTogether`.
