# K19: `**/s[1].fq` omitted the file of that name

**Found by** a model review of globs.

**Symptom.** Brackets after the first wildcard are a character class, so the job read `s1.fq` and silently left out `s[1].fq`.

**Cause.** Stored names were looked up only for the text before the first wildcard.

**Fix.** A submission is rejected as ambiguous if reading such brackets literally matches a stored key that the glob omits.
The check lists at most 100,000 keys, because `**/*_R[12].fq` over a whole bucket must still be submitted in time. Beyond that the glob means what it means in bash.
Making a class also match its own text was rejected: `rm --glob` would delete more than bash does.

The lookups still precede the pin. A name that is deleted in between fails as `InputNotFound`. One that is created in between is
concurrent with the submission, and the pattern keeps its meaning in bash.

**Test.** `TestClassThatOmitsAStoredNameIsAmbiguous`.
