# N249: `--split` accepted a value taken from the header

**Found by** a model tester of jobs. Version 2 has it too.

**Symptom.** With `SAMPLE=$(grep '^#CHROM' FILE | cut -f10)`, only the first piece's rows got the sample's name, and the job succeeded.

**Cause.** Any grep and any `/RE/p` of sed counted as a line filter, also where its output became a value.

**Fix.** One that selects a header's marker is refused in a substitution or with `-q`, and so is any grep of the input file in a substitution. Counts and `-v` still pass.
Cost: such a map that needs no header needs `--record-lines 1`. A header that travels through a file is still missed, as part of K17.

**Test.** `TestValueFromTheHeaderNeedsIt`, `TestKnownBugSplitMissesAnIndirectUseOfTheHeader`.
