# N35: an expansion error passed before ` . ` or `source`

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** A division by zero only skipped its line if a later line had `find . -name x`.

**Cause.** One group guarded the text after the last command that may change the parser, and a pattern over raw text found that command.

**Fix.** Each run of lines between such commands is a group that records its end, and the next checks that record. These commands, and the other features that
change the inserted text, now come from the syntax tree (`features.go`). No measurable cost.

**Test.** `TestExpansionErrorFailsOnAnyLine`.
