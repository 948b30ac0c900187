# N130, N142: `lane[12]/s[1].fq` omitted `lane1/s[1].fq`

**Found by** a model tester of jobs and clients, by reading.

**Symptom.** The job read `lane1/s1.fq`, and silently left out the file with brackets in its name.

**Cause.** The check of K19 skipped patterns without `*` or `?`, and read either all brackets or none as literal.

**First attempt.** It also read each class alone as literal. A tester then showed `lane[12]/s[1]_r[2].fq` (N142).

**Fix.** The check covers every pattern with a class. It lists the pattern's prefix once, and for a key that contains some classes' text, tries every subset of those as literal.
A pattern without a wildcard now costs that listing too, of at most 100,000 keys.

**Test.** `TestStoredBracketsBesideAClassAreAmbiguous`.
