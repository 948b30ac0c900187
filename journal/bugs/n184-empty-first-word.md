# N184: after an empty `$LAUNCHER`, the last argument was taken for the program

**Found by** a model, with the generated commands of `TestGeneratedCommandsKeepTheShellState` and a wider grammar.

**Symptom.** With the variable empty, `$LAUNCHER grep X f` failed without a match, and `$LAUNCHER tool count` passed with any status if the command had a function `count`.

**Cause.** The judge took the word after its marker for the name. Without a name, that was `$_`.

**Fix.** The next word of the call follows the name if it is a plain literal, and otherwise an empty word. No cost.

**Test.** `TestEmptyFirstWordIsNoProgram`.
