# N269: a negated background job had another status

**Found by** a model tester of the fix of N256, which made `time ! A &` reach this older bug.

**Symptom.** `! false & wait $! && echo yes` printed `yes`, and bash does not. Some rare forms of `!`, `time` and `]]` were refused.

**Cause.** Bash 5.2 ignores the `!` of a background pipeline. Inside the subshell of the checks, it took effect.

**Fix.** A second `!` cancels it. The repair of N256 also knows line continuations and comments. No cost.

The parser took the `--` of `time -- A` for the program, so that is now masked; bash still sees it. The space after a `]]` is inserted before a backquote of any depth.

**Test.** `TestNegatedJobHasTheStatusOfBash`, `TestSyntaxThatOnlyBashAcceptsIsRepaired`, `TestRepairedSyntaxIsJudged`.
