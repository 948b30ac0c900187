# N1031: a script's comment refuses a valid sheet (open)

**Found by** a model tester of the partial fix of [N980](n980-title-above-a-column-of-a-script.md), which caused it.

**Symptom.** A sheet of one column had the first row `X`, only a program read its variable, and a comment in an asset had `$X`. The submission took the header for a title.

**Cause.** Comments were searched like code.

**Tried and undone.** A refusal had to hold without the lines that start with `#` or `//` too. A model tester then showed that this hides a use in a here-document, such as `##gene=$gene` in a VCF header, so the header ran as a row.
A wrong answer is worse than a refusal that names its cause, and only a parser for each language could tell the two lines apart.
The same tester showed the reverse: a comment with the title as a variable makes the title pass for the header.

**Partial fix** of that reverse. What follows `#` or `//` now counts for a refusal, and never against one, so a misjudged line cannot cause a wrong answer.
The cost is a refusal if a script names the header only there, and also uses the first row's value as a variable. Without the comment it was refused before. Block comments and docstrings still count both ways.

**Test.** `TestKnownBugCommentCountsAsAUseOfASheetsVariable`. `TestTitleIsFoundThroughTheScriptsAmongTheAssets` has the here-document and the line comments.
