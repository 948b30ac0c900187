# N269: a negated background job had another status (partly open)

**Found by** a model tester of the fix of N256, which made `time ! A &` reach this older bug.

**Symptom.** `! false & wait $! && echo yes` printed `yes`, and bash does not. Some rare forms of `!`, `time` and `]]` were refused.

**Cause.** Bash 5.2 ignores the `!` of a background pipeline. Inside the subshell of the checks, it took effect.

**Fix.** A second `!` cancels it. The repair of N256 also knows line continuations and comments. No cost.

Still open, and not attempted, since both fail explicitly: `time -- A`, and `]]` directly before a nested closing backquote.

**Test.** `TestNegatedJobHasTheStatusOfBash`, `TestSyntaxThatOnlyBashAcceptsIsRepaired`, `TestKnownBugRareSyntaxFails`.
