# N256: the parser refused some valid commands

**Found by** a model developer, with generated commands. Version 2 has it too.

**Symptom.** A `[[ ]]` that touches its closing backquote, `time ! A`, two `!` with a tab between them and a lone `!` were syntax errors at submission.

**Cause.** The parser takes that backquote for a part of the word, and accepts one `!` only at the start of a statement.

**Fix.** At such an error, a repair inserts a space or reduces the keywords to one leading `!` or none. It replaces the mask of `! !`. Commands that parsed are unchanged.
`! ! false` still fails the task: in bash the two cancel, and `set -e` stops there too.

**Test.** `TestSyntaxThatOnlyBashAcceptsIsRepaired`.
